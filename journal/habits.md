# Habits: what an office's store should and shouldn't copy

## The problem

The first run of the [office model](../docs/office-model.md) (d0bf37d) met every night, but read
58 to 66 TB a day in the background, for 22 TB of stored claims. The target is 30. All figures here are
for 4,000 PCs, 60 TB, 16,000 modelled chunks and seed 1, in TB a day after the first.

| Design | Nights run | Office | Copying | Parity | Rebuilds | In all | Copies on disk |
|---|---|---|---|---|---|---|---|
| Rescue every last copy; 32 for 32 on output (d0bf37d) | 15 | same | 26.5 | 38.1 | 1.3 | 65.9 | 5.86 |
| | 15 | any | 26.7 | 38.0 | 0.9 | 65.6 | 5.89 |
| | 15 | busy | 19.6 | 38.0 | 0.8 | 58.4 | 5.86 |
| Habits; 12 for 8 on output (cc8a9e3) | 20 | same | 9.8 | 15.2 | 0.5 | 25.6 | 5.59 |
| | 20 | any | 16.2 | 15.2 | 1.3 | 32.6 | 5.76 |
| Habits; 6 for 4 on large output (d4fe8b4) | 100 | same | 6.6 | 8.5 | 0.2 | 15.4 | 5.60 |
| | 100 | any | 16.5 | 8.4 | 1.2 | 26.2 | 5.86 |
| | 100 | busy | 6.9 | 8.6 | 0.1 | 15.6 | 5.44 |

## What we chose

- **Rescue covered last copies only near a job.** About 45% of the PCs are away at 18:00, so a third of
  three-copy chunks are down to one. A copy costs one read and a rebuild 32, so rescuing pays, but
  only if a job follows. The catalogue learns the hours. In `any`, where there is no habit of PCs to
  learn, this is most of the fall from 26.7 to 16.2. On the first night nothing is known, and the job
  took 64 minutes, against about 45.
- **Move copies off PCs that miss the jobs.** In `same`, night 6 read 39 TB, against 31 the day before,
  and by night 15 it was 20. The threshold of 75% and the weight of an eighth were calculated, not
  tuned: a PC that is away on a random 45% of nights is then over the threshold about 1% of the time,
  and one that is away on 93% gets there in a week.
- **Narrow groups for a large output.** Each parity object reads its whole group, so the nightly 1.1 TB
  of output cost more than all repair. By arithmetic, with 45% away, 6 for 4 leaves about 1 chunk in
  1,400 out of reach, before rescues, and 12 for 8 about 1 in 40,000. We accepted that for data that
  can be computed again. The better cure, [one reading for all of a floor's parity](parity-sums.md), came
  later and made this rule needless.
- **Jobs are weighed by the bytes that they pin,** which the catalogue knows already. Habits needed no
  new record in the log.

Without parity the same store met 7, 0 and 7 of 20 nights in `same`, `any` and `busy`, while copying
23 to 34 TB a day.

## Copies against traffic

We hoped for 4.5 copies and 5 TB a day. These variants were run for 16 nights on `2fbacf8`, where claims
compress 2.74 times. The figures are the means of nights 14 to 16. The variants were a few lines each,
and were not committed.

| Covered last copies | `same`: copies | TB a day | `any`: copies | TB a day |
|---|---|---|---|---|
| **Rescued from 16:00 until the job ends; a copy that returns is kept** | 5.08 | 11.4 | 5.55 | 22.3 |
| Rescued from 16:00 to 18:00 only | 4.99 | 9.8 | 5.42 | 19.5 |
| Rescued from 17:00 to 18:00 only | 4.93 | 9.5 | 5.39 | 19.2 |
| From 16:00 to 18:00, and trimmed back to three afterwards | 4.36 | 15.9 | 4.83 | 30.8 |

The two aims pull against each other. The fourth copy that is kept is what saves tomorrow's rescue, and
trimming it buys 0.6 of a copy for 60% more traffic. The disks are under a third full and the links are the
scarce thing, so it is kept. Stopping rescues at the job's start saves an eighth, but only because this
job starts after the exodus. One that runs through it would pay 32 reads for each chunk that it lost.
No variant comes near 5 TB: parity for each night's output alone reads and sends over 3.

## Other stores' rules

[The model's table](office-model.md#other-policies) has policies like HDFS's and Carbonite's.
Carbonite's looked better than we expected: 19 of 20 nights, and less traffic than ours in `same` and
`any`. It pays with 11 to 13 copies, and coarse chunks flatter it. With eight times as many chunks it met
4 of its first 8 nights in `any`.

## Wrong guesses

- We expected the morning to be the expensive case. `busy` copied least at the start, because the
  ration for a mostly absent office was already holding it. The waste was in ordinary churn.
- The guard against heaping the store on a few PCs was checked at each survey, but habits were read
  live. A test in which most peers miss the jobs emptied a disk in between. Both now come from the survey.
- **Coarse chunks hid a missed first night.** With 256,000 chunks, `any` missed night 1: four hours
  after the put, only 200 of 700 TB of parity reading was done. Parity was queued group by group, so
  everything at the head of the queue waited for the same disks, and the model then slept for 30 s
  after any tick with no order. Groups now take turns, and the model is slower to sleep. We changed
  both at once, so we don't know each one's share. The same run rebuilt 26 TB a night, since the
  model's tick had not been scaled with its chunks; it is now. With 128,000 chunks, three nights were
  then on time, and rebuilds read 0.8 TB a night. The run with 256,000 was not repeated. Taking turns
  has a price: the first day's reading rose from about 790 to 970 TB in `same` and `any`.

## Why the job is a flow

The product's scheduler needs a 100 ms tick and reports from every attempt, which we judged too slow
for 100 nights and didn't try. The store alone took about 8 s a night at first. Before that, a repair
pass after every finished transfer took 83% of the time and the first day didn't end within 70 s. That
was a fault of the product, and is fixed there (33cab5c).

## In detail

### Placement

A write is acknowledged when three peers have synced it. If three can't be had, it is refused with
the number of peers that are present, full or unreachable. Peers are ranked by these rules, in order:

1. A peer that has missed two heartbeats, or that [is suspected](../docs/store.md#one-ill-pc), comes last.
2. Copies go to different machines.
3. A file gets two floors. Map output goes to [its readers' floor](../docs/scheduling.md#floors), and there to [depots](../docs/scheduling.md#in-a-large-office) on a large one.
4. Copies go to different switches. A large map output on a large floor gets two. A switch with few PCs is passed over while they have been given far more than the others.
5. A file's copies and parity avoid peers that usually miss the jobs, and crowded disks.
6. The peer that has been given least goes first. A peer with half the free space gets half as much.

Targets are listed floor by floor, so a write crosses between floors once at most.

### Habits and even disks

The catalogue learns at which hours jobs run, and who is away then. Each moment counts by the bytes
that jobs are reading, so the nightly job outweighs the small ones. Each day with a job makes up an
eighth of the record, which survives a failover.

| A peer | When | What happens |
|---|---|---|
| Usually misses the jobs | It has missed over 75% of their work: after six nights in a row, for a new peer | Its copies and parity move to other peers. It still runs tasks. |
| Has a crowded disk | Its share in use is half again the cluster's, by at least 1 point; or 15 points above it | It gives up copies until it is no longer so. |
| Has too much of one group's parity | That parity was built while few were present, and more have come | The excess moves to them. |

The first rule is off unless at least half of the peers, and at least six, usually stay. The leader
reviews the first two every two minutes. A copy is moved by making another and then trimming the first, so
the count never falls. Moves wait while a job runs, or while most peers are away.
