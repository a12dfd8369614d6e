# Earlier results

The manual gives only [this release's figures](../docs/results.md). These were its figures before, for runs that have not been repeated since.
Those of the first release are in [their own entry](earlier-benchmarks.md).

Figures are seconds from submit to commit, on virtual machines with 32 AMD EPYC cores, unless they say otherwise.
Commit `5a3a60f7` is a late draft of release 0.4.0, and `b83d46d` a late draft of 0.2.0.

## Targets

| Measure | Target | Measured | |
|---|---|---|---|
| Open, against Spark: cold, warm, at `5a3a60f7` | 6x, 3.5x | 4.6x, 2.6x | **Missed** |
| TPC-H, warm, against Spark SQL: from CSV, from Parquet, at `5a3a60f7` | 2.5x, 2x | 3.6x, 2.9x | Met |
| `1234.00`; `05/31/2024`; gzip: over plain, at `b83d46d` | 1.25; 1.25; 1.5 | 1.08; 1.12; 1.11 | Met |

A warm job takes about 60 CPU seconds, or 2.5 s of 24 cores, and [3.5x allows 2.3 s](open-target.md).

## Open

`bench/open --seeds= --spark-seeds= --warm-runs 4`: 8 GB on 12 peers of 2 slots, on a fresh cluster each time. The three systems ran in turn, three times.
Spark had `--maps 96`, which suits it better than 360. A warm figure is the median of four jobs.

| | Cold | Warm | CPU s/GB, warm |
|---|---|---|---|
| 0.4.0, at `5a3a60f7` | 5.6, 4.3, 4.4 | 3.3, 2.8, 3.1 | 8.3 |
| 0.3.0 | 6.4, 4.1, 4.3 | 3.0, 2.7, 2.8 | 7.3 |
| Spark | 28.4, 20.3, 18.8 | 8.1, 7.6, 7.9 | 19.7 |

So on this small, calm bed 0.4.0 is about 8% slower than 0.3.0 when warm. deskfarm's whole command takes about 0.6 s more than these figures.

**deskfarm's put stores CSV by column, so its jobs skip parsing that Spark does on every run.** The put took 12.9 s and its
parity 13 more; HDFS's took 11.5.

## SQL

`bench/sql --scale 8 --peers 4 --slots 1 --rounds 2`, at `5a3a60f7`: the 22 queries of TPC-H on four cores, in turn, three times. This is no TPC result.
Spark ran in one process, and its answers were not checked. The host was busy during deskfarm's second turn and Spark's third.

| | First round | Second round |
|---|---|---|
| deskfarm, on stored CSV | 44.0, 54.5, 41.5 | 34.8, 58.3, 40.5 |
| deskfarm, on Parquet | 60.5, 104.0, 59.1 | 51.1, 92.8, 50.6 |
| Spark SQL, on Parquet | 174.6, 161.3, 244.9 | 145.8, 135.4, 187.9 |
| DuckDB, on local Parquet | 14.2, 18.0, 14.0 | 13.2, 22.2, 15.4 |

These ran at `8dc15190`, with four peers on eight cores of an overloaded machine.

| Measure | Command | Target | Measured | |
|---|---|---|---|---|
| The risk query's CPU over the Java job's, warm | `bench/sql --parts risk --scale 8 --peers 4 --rounds 5` | 2 | 2.1, the median of [13 pairs](sql-speed.md#on-eight-busy-cores) from 1.4 to 3.3 | **Missed** |
| Share of 8 GB read for one month | `bench/skipping` | 3% | Median 1.1%, worst 1.4% | Met |
| For one policy, with `--index` | | 3% | Median 2.2%, worst 15% | Met, though 32 of 101 read over 3% |
| An eight-round model fit's CPU over one PC's | `bench/clients FOLDER functions` | 3 | Warm 1.9 to 2.1; cold 3.1 | Met only when warm |

The `sql` command takes about 1.2 s by itself.

## Other files and jobs

These ran at `b83d46d`, a draft of 0.2.0, and have not been repeated.

`bench/spellings`, warm, in turn: plain 2.5, 2.5, 2.9 s; `1234.00` 2.8, 2.6, 2.7; `05/31/2024` 2.8, 2.6, 3.1; gzip 2.6, 3.3, 2.8.

`bench/open --small-jobs 20` times a job of 200 MB, which took 0.25 s alone. This cluster had [a slowdown](open-target.md#a-slowdown-after-a-put) that today's code has not shown, and the run
was stopped **before these answers were all checked**.

| Beside | Over alone: median, worst | Each cost the big job |
|---|---|---|
| The risk job | 6.1, 8.5 | 0.3 s |
| Tasks of 60 s | 2.7, 5.2 | 2.3 s |

`bench/ordinary --gb 0.5 --repeats 1` gives six cores to each system. It was stopped after three jobs of the nine. They are
about twice as slow as DuckDB, where the target for the mean of all is 1.25.

| Job | DuckDB | Cold | Again |
|---|---|---|---|
| Grep | 0.5 | 1.8 | 1.1 |
| Word count | 1.9 | 5.1 | 3.8 |
| Sort | 1.1 | 3.3 | 2.2 |

## The Fleet

### Drafts of 0.2.0

320 peers on 32 two-core virtual machines, 64 GB, and 1.6 Gb/s each way between two sites. Their traffic went through tunnels on their own cores, which are the limit.
Release 0.1.0 ran before and after `77e8e0d` on the same machines, two of which were replaced meanwhile. Figures are seconds from submit to commit, and misses are in bold.

| | `77e8e0d` | 0.1.0 | Result | Target |
|---|---|---|---|---|
| Cold, after the load | 54.1 | 64.1, 74.5 | **1.3 times as fast** | 1.5 |
| Warm | 39.6, 32.2, 34.3 | 38.8, 37.0, 43.4 | **1.1 times as fast** | 1.5 |
| Calm, just after 30 to 40% of the peers have started again | 69.1, 73.1 | | | |
| 30% crash within 10 s, from 10 s on | 36.5 | | 1.06 times calm; no map ran again | 1.25 |
| The same 30% sleep for 90 s | 43.0 | | 1.25 times calm | 1.35 |
| The storm of seed 2, with a span of 34 s | 151.9, 95.3 | 259.0 | **4.4 and 2.8 times calm**; **1.7** and 2.7 times as fast | 1.75; 2 |
| A job of 200 MB beside it, which takes 1.5 s alone | 15.0, 6.3 | | **10 and 4 times** | 2 |

One answer was checked line by line, with `bench/RiskDigest.java`, and the other big jobs of `77e8e0d` had its digest. The small jobs' answers were not checked, and 0.1.0's only by their count of lines.
Peers that leave give their share of the cores to the rest, which flatters the crash and the sleep.

The peers take about 14 CPU seconds a GB, where the target is 5, and no part of their profile is over a sixth. In the slower storm most seats left at once, and there was no leader for 25 s.
Only 0.1.0 has run on 1,000 peers: 39 s warm and 61 s cold. [The journal](fleet.md#earlier-runs) has those runs.

### Drafts of 0.4.0

Commits `8fda0cba` and `06f76ae2` are drafts of release 0.4.0.

The bed was 100 two-core virtual machines in two sites, with 5 Gb/s each way. Their traffic went through tunnels on their own cores, and such machines differ in speed by up to a factor of two.
All three systems ran in turn on the same machines, of which two had been lost before Spark's turn and three before `8fda0cba`'s. Figures are the client's seconds, and misses are in bold.

| | `8fda0cba` | 0.3.0 | Spark | Result | Target |
|---|---|---|---|---|---|
| Cold | 30.9 | 64.7 | 56.1 | 2.1 times as fast as 0.3.0 | 2 |
| The second job | 20.7 | 38.9 | 75.2 | | |
| Warm | 19.4, 20.3, 19.7 | 31.7, 37.4, 40.2 | 52.1, 60.0 | **1.9** times 0.3.0; **2.8** times Spark | 2; 3 |
| Warm, the machines' CPU s/GB | 12.6 | 24.7 | | | |

These ran once each at `06f76ae2`, on 99 other machines of that kind. A calm job took 26.0, 24.0 and 27.3 s there, and 15.6 CPU s/GB. No rival ran on them.

| | Seconds | Over calm | Maps run again | Target |
|---|---|---|---|---|
| 30% crash | 31.2 | 1.20 | 0.9% | 1.25; 1% |
| 30% sleep | 34.3 | 1.32 | 0 | 1.35 |
| Storm 1, with an early exodus | 76.1 | **2.9** | 0.2% | 1.5, or 2 at worst; 3% |
| Storm 2, mid | 78.7 | **3.0** | 0.8% | |
| Storm 3, late | 89.0 | **3.4** | **10.3%** | |
| Ten jobs of 200 MB beside the big one; 2.9 s alone | 4.1 to **16.4** | | | 3 s |

Every answer was right. Spark was not tuned for this size. Peers that leave give their share of the cores to the rest, which flatters the crash and the sleep.
So does the slow calm job: on machines where it took 19 s, earlier drafts needed **1.53** times that for the crash, and **3.6 to 4.9** for the storms.

In these storms about eight peers leave each second, and half are soon away. Repair copies 55 to 81 GB, and the leader changes one to three times. [The journal](fleet-runs.md) has every run.

## Desks

[The bed](../bench/README.md#desks) is a slice of the office on 64 machines. **These are from `77e8e0d`, a late draft of release 0.2.0.** Later releases have not been timed on this bed.

They are seconds from submit to commit, for 384 GB on one cluster of virtual machines. Every checked answer was right. The draft took no running PC for gone,
changed no leader and ran no finished map again.

| State and shape | Draft of 0.2.0 | Release 0.1.0 | Times as fast (target) | Roofline | Written for each byte of shuffle |
|---|---|---|---|---|---|
| Evening | 94.0, 95.1, 92.0 | 398 | 4.2 (2) | 86 | 3.2 |
| Exodus | 68.9 | 252.6 | 3.7 (1.75) | 67 | 3.2 |
| All in | 57.6 | 162.8 | 2.8 (1.5) | 61 | 3.1 |
| Evening, `night` | 107.2 | | | 85 | 3.4 |
| Evening, `first-night` | 110.3 | | | | |
| Evening, `next-night` | 10.6, 10.9 | | | 7 | |

- Workers take 5.7 CPU seconds a GB, and peers 3.3. The roofline is the least time that the hardware allows if every column is read. The job skips some, so All in comes under it.
- The Exodus ends before its last PCs have left. The same PCs were away on both nights with kept state, which is the easier case.
- Of 0.1.0's Evening, only the counts of records were checked.
- Three machines were lost and replaced along the way. For the draft's runs, one PC of the 64 was absent throughout, and counted as one of those that leave.

The disks and the trunk are both the limit. [The journal](bands.md#when-the-trunk-became-the-limit-again) says what is left.

## Three sites

`bench/sites` runs the risk job on 6 GB and 60 real peers, in three sites with links of 30 Mb/s and 5 ms. The peers shared one 32-core machine with other work. Each figure is one run of a draft of release 0.4.0.

| Event | Job, s | Simulated, s | Another client's slowest commit, s |
|---|---|---|---|
| Calm | 26.3, 21.7 | 17.0 | 1.2 |
| Half of each site leaves, in turn | 61.3 | 57.2 | 1.6 |
| The leader's site is cut off | 65.2 | 152 | 1.7 |
| The leader's site goes dark | 48.9 | 146 | 1.4 |

Those answers equalled DuckDB's. In [one more evening](three-sites-bed.md#with-messages-counted), the job ended in 10 s, and then all four holders of a chunk of its output left, so it couldn't be read.
**For a lost site, the simulator's time is two to three times too long.**

## A hundred simulated nights

These are 100 coarse nights each, of 4,000 PCs and 60 TB, with `--seed 601` at commit d26f0b3, a draft of release 0.2.0. None broke a promise.

| Office | Nights on time | Copies | TB sent a day | On the first day |
|---|---|---|---|---|
| `same` | 100 | 5.78 | 8.8 | 73 |
| `any` | 100 | 5.52 | 14.2 | 75 |
| `busy` | 100 | 5.97 | 14.7 | 117 |
| Target | 100 | 6 | 15 | |

Copies are the bytes on all disks over one compressed copy, at the worst hour. The traffic is repair, parity and moves, without the three copies that a
put or a job writes itself. The store takes a week to learn who goes home, so short runs show more. At noon in `busy`, 99.99% of the last output and 99.6% of the history
were in reach on average; in the others, all.

- **This office is outgrown between 90 and 100 TB,** since a job needs over half its input's size in temporary room. At 110 TB, `--disk 150GB` is enough.
- **The first night is the worst,** as nothing has a fourth copy yet. An office where half the PCs are gone until morning would miss it.

## An idle peer

A peer with no seat takes 96 to 108 MB and under 0.7% of a core. On a desktop, with its caretaker, it takes 126 to 141 MB and under 1%, or 2% with an `owner_command`.
These are from `bench/coordinator idle --minutes 3`, with a late draft of 0.4.0 on a busy 32-core virtual machine. The larger sizes are three minutes after a job.

## A company's dark nights

Simulated on early drafts of 0.6.0. These are coarse nights 2 to 21, with `--peers 500 --data 12.5TB --floors 2 --trunk-gbit 8 --site-gbit 2`.

| | On time, of 20 | Median, minutes | Copies of the history (target 4.25) |
|---|---|---|---|
| `--dark floor` | 20 | 38 | 4.07 |
| `--dark site` | 20 | 44 | **4.33** |
| `--no-wake` and nothing dark, on an earlier draft | **8** | | **5.55** |

**The first night was missed with a site dark, and may be with a floor:** a history put at noon fills the few free PCs, and leaves no room for parity.
So load it overnight, and wait until `fsck` counts nothing as unprotected. At noon 94 to 99% is in reach; for all, set `serve_while_busy`.
