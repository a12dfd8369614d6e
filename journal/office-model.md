# The coarse office model

What [`deskfarm sim`](../docs/office-model.md) assumes without `--full-size`, and the runs that tested it. The formula predates
[bands](bands.md), so it keeps a large job to one floor, and its minutes are pessimistic for the full office.

## Results

These are the coarse model's. Its job is a formula, so take the job's time from [the full size](../docs/office-model.md#a-night-at-full-size).
4,000 PCs, 60 TB (14.3 TB compressed), `--seed 601`, at commit 6d1a8f6. Traffic is in TB, sent between PCs.

| Office | Nights on time | Job, minutes: median, p95, first night | Copies | Traffic a day | First day | Later days | 08:00 to noon |
|---|---|---|---|---|---|---|---|
| `same` | 100 of 100 | 13, 16, 26 | 5.50 | 10.5 | 90 | 9.7 | 0.2 |
| `any` | 100 of 100 | 14, 16, 27 | 5.84 | 17.4 | 92 | 16.7 | 0.2 |
| `busy` | 100 of 100 | 13, 14, 26 | 5.40 | 11.8 | 120 | 10.8 | 1.9 |
| `same`, `--reads 1.2TB` | 100 of 100 | under 1 | 5.51 | 4.4 | 56 | 3.9 | 0.2 |
| `same`, `--trunk-gbit 10` | 100 of 100 | 13, 28, 38 | 5.50 | 10.5 | 89 | 9.7 | 0.3 |
| Target; aim | 100; 1,000 | p95 120; 60 | 6; 4.5 | 30; 5 | | | |

None of these runs broke a promise. With seeds 611 to 619, each stopped short of 100 nights, the three offices met another 603, 530
and 566 nights and missed none; no office has been run for the aim's 1,000. With `--core-speed 0.2`, `any` met 20 of 20, in 43 minutes at most.

The aims for copies and traffic are missed, and
[pull against each other](habits.md#copies-against-traffic). In `same`, a day's 10.5 TB is 5.0
for parity, most of it for the night's output, 5.0 of copying and 0.4 of rebuilding. Habits take a week to
learn, so short runs show more traffic.

**This office is outgrown between 90 and 100 TB.** A job needs over half its input's size in temporary room, and the scheduler
may keep it to one floor without looking at that floor's disks. Of 20 nights in `same`, the model meets 20 with `--data 90TB`, 16 with
100 TB and 5 with 110 TB, where `--disk 150GB` meets all. The real store can put map output's extra copies on the other floor, so it may do better; that is untested.

- A missed night counts as 13 hours.
- The bottleneck is what the slowest night's job waited for longest: `cores`, `disks`, `switches`, `trunk`,
  `absent_pcs`, or `room` on the disks. It is the thing to add first.
- Copies are the bytes on all disks over one compressed copy of the claims and the outputs, at the
  worst hour.
- The daily traffic includes the first day, which builds the history's parity and rebuilds what its
  job can't reach. It leaves out the three copies that a put or a job writes itself.
- A violation is a chunk of claims that no disk has and parity can't give, or a read that the leader
  sent to a PC without the object. The promises about a job's answer are not tested here.

## Other policies

Each cell has `same`, `any` and `busy`. The last three rows are from commit 946039f.

| `--policy` | Nights on time, of 100 | Copies | TB on later days | TB from 08:00 to noon |
|---|---|---|---|---|
| `deskfarm` | 100, 100, 100 | 5.5, 5.8, 5.4 | 10, 17, 11 | 0.2, 0.2, 1.9 |
| `copies`: deskfarm's three copies and repair, with no parity or moves | 76, 0, 66 | 5.4, 5.6, 5.3 | 14, 23, 16 | 0.8, 0.6, 7.3 |
| `hdfs`: copy 630 s after a holder leaves, and trim when it returns | 0, 0, 0 | 5.2, 5.1, 7.2 | 80, 80, 111 | 11, 11, 48 |
| `carbonite`: copy at once, and keep what returns | 99, 99, 98 | 12.4, 15.6, 14.5 | 4, 5, 15 | 0.2, 0.2, 11 |

In a new `busy` office of 100 PCs, deskfarm's second morning moves 129 to 174 GB over four seeds, against 65 to 143 for `carbonite` and 739 to 920 for `hdfs`. It keeps 5.9 copies, against
8 to 9.5 and 6.3 to 6.9. A test had claimed a quieter morning than `carbonite`'s too, which had held for only one of three seeds even before the change that broke it. It now checks the traffic against `hdfs` and a limit of 200 GB, and the copies against `carbonite`.

The last two are models of those systems' rules, not their code. They copy the rarest chunks first, within
a floor, with up to half of the network. `carbonite` misses every first night and fills some disks. Coarse
chunks flatter it: with `--chunks 128000` it met 17 of 20 nights in `any`.

## Against real runs

The goal is 25%. **It is met for the Fleet's final runs, calm and in storms, and for a warm job on Two floors. It is
missed for a first job and most single storms on Two floors, and for the Fleet when its machines were twice as fast.**
`bench/predict` plays the runs in `bench/real-runs.csv`. One run on
each kind of machine sets `--core-speed`; the model and its prices were fixed before any of these runs was made.

| Speed set by | Run | Real, s | Predicted, s | Error |
|---|---|---|---|---|
| Open, 16 GB, warm | Open: five other runs, warm and cold | 1.9 to 5.9 | | -7% to **+27%** |
| | Two floors, warm | 7.7 | 6.8 | -12% |
| | Two floors, after its put; restarted | 11.7; 13.3 | 8.1; 9.5 | **-31%**; **-28%** |
| | Two floors, nine storms: the median | 44.0 | 34.7 | -21%; single seeds **-51%** to **+79%** |
| [Fleet](earlier-results.md#the-fleet) of 100, warm | 100 peers, cold | 53.4 | 64.8 | +21% |
| | 300 peers, warm; cold | 35.9; 64.8 | 30.8; 64.8 | -14%; 0% |
| | 1,000 peers, warm; cold | 39.0; 61.4 | 32.0; 67.5 | -18%; +10% |
| | 1,000 peers in storms: early; mid (two runs); late | 118.8; 76.0; 70.4 | 98.4; 62.3; 59.9 | -17%; -18%; -15% |
| The same, an earlier build in a fast hour | 100 peers, cold | 27.2 | 26.2 | -4% |
| | 1,000 peers, warm; cold | 27.4; 44.9 | 15.4; 27.6 | **-44%**; **-39%** |

- **Two floors** spent 5.8 CPU seconds on a warm GB, where Open spent 4.4. Told that, the model is within 11% of all three calm runs.
- **1,000 fast peers** lose about 12 s to delays that it leaves out: the trunk is idle for the first 6 s, and the reduces
  have a long tail.
- **The real storms** were other draws of the same rules than `bench/predict` now plays, so compare medians and not single seeds.
- **In a storm** the model's job never changes floors, and each of a series starts with a fresh store.

[The journal](predicting-the-beds.md) has every run, and which numbers were fitted.

## What is the product, and what is a model

| The product's own code | Modelled |
|---|---|
| Placement, parity groups and recipes | PCs, which obey each order on a list of objects |
| Repair's order and budgets, trimming and moves | Disks, uplinks and the trunk |
| Habits, away and lost, reconciling, the trash | The log, which commits at once; the leader never leaves |
| | **The job**, which is a flow of bytes and not the product's scheduler |

## The job

Measured on generated claims: they compress 4.2 times, the shuffle is 0.13 of the raw input, and the
stored output 0.018. The numbers of maps and key ranges come from the scheduler's own code.

1. **Floors.** If one floor could fill the trunk by itself, the job keeps to the floor with more PCs present.
   The other floor maps only the chunks that it lacks and won't rebuild, and their map output crosses. On both
   floors, a quarter of the shuffle crosses each way, and so does half of one copy of the output.
2. **Room.** It starts when the working PCs have room for four copies of the shuffle and three of the output.
3. **Maps** take chunks, rarest first, until the cores, disks or uplinks run out; the store's own transfers come
   off those first. A chunk is read on its least busy holder. With no holder present it is rebuilt by the product's
   recipe, and the reader keeps it; failing that, the job waits. Map output is written four times and sent three.
4. **Reduces** start when the maps and the trunk are done. A range gets one core and one disk at most. The largest is
   1.5 times the mean, or 0.1% of the rows if that is more.
5. **A PC that leaves** loses half a map for each slot, and its ranges are fetched again and start afresh. One that
   arrives pays for a worker and for cold code.
6. **The output** is placed and protected by the store, and replaces last night's.

| CPU, at a core speed of 1 | Price | From |
|---|---|---|
| A GB of input | 9 s, two thirds of it before the reduces | The unit; the share is set |
| A piece: one range of one map's output | 95 µs | `bench/prices` |
| A range | 30 ms | `bench/prices` |
| Starting a worker; cold code, for each PC | 3 s; 3.2 s, of which 63% in its first 350 MB | `bench/prices` |
| A connection, both ends. A reducer has one to a tenth of the PCs or for each GB of shuffle, 32 at least | 14 ms | Set |
| A GB that is copied, rebuilt or fetched again | 6 s | Set |
| The share of the cores that a job keeps busy | 88% | Set |

Those that are set were chosen with earlier runs of the beds in view, and no script measures them.

Left out: the leader's load and its changes, the time to notice a departure, backup attempts, maps that run again,
the repair of map output, a change of floor in mid-job, and other jobs.

## Scaling

| | The product | The model, at 60 TB |
|---|---|---|
| Chunks | 2.7 million of 22 MB | 16,000 of 3.75 GB |
| The leader's tick | 100 ms | 30 s; sooner with more chunks or while repair is busy, but never ordering faster than a real leader could |
| A departure is noticed | within [seconds](../docs/scheduling.md#in-a-large-office) | at once, and acted on at the next tick |
| A transfer fails | if either end leaves | if its receiver, or its parity's builder, leaves |

Fewer chunks mean fewer groups that can be unlucky, and the last chunk out of reach sets the job's end.
The first night is the worst, since no habit is known and nothing has a fourth copy. At commit 946039f:

| `--chunks` | Office | Nights on time | First night's job, minutes | First day, TB |
|---|---|---|---|---|
| 16,000 | `any` | 100 of 100 | 27 | 92 |
| 128,000 | `any` | 4 of 4 | 26 | 86 |
| 2,700,000, the real number | `any` | 1 of 1 | 27 | 85 |
| 16,000 | `busy` | 100 of 100 | 26 | 120 |
| 128,000 | `busy` | 4 of 4 | 25 | 112 |

A night with all 2.7 million takes 15 minutes to play. By arithmetic, with independent absences and three copies, the
expected number of their 85,000 groups that are out of reach is 0.003 with 40% of the PCs away, 0.3 with
45% and 14 with 50%. About 45% are away at 18:00, and under 40% stay away all night. So a first night may
wait for a PC to return, and an office where half are gone until morning would miss it. With a fourth
copy those numbers are 50 to 200 times smaller.
