# Benchmarks of the first release

These were taken before the scheduler and shuffle were rebuilt, against that time's targets, by
[the same method](../bench/README.md#method). Peers then warmed a worker up whenever data was put.

Figures are seconds from submit to commit, with the whole command's in brackets. Every answer was checked, and was right.
They are of commit `5f14221`, on a virtual machine with 32 AMD EPYC cores and 125 GB. Other work shared its eight spare cores, at a
lower priority than the clients and the rivals' masters, and its host had other tenants.

Figures marked **older** are of commit `5744e2c`, on machines of the same size where everything, the rivals too, took about
twice as long. Compare only figures of one table.

**deskfarm's put stores CSV by column, so its jobs skip parsing that the rivals do on every run.** Putting 8 GB took 6.3 s
and its parity 12 s more, for 14.4 CPU s/GB. HDFS took 6.9 s and 7.6. The Parquet rows give the rivals that head start too.

## Targets

| Bed | Measure | Target | Measured | |
|---|---|---|---|---|
| Open | Cold, against the fastest rival: 12 peers, 24 | 3x | 4.2x, 4.7x | Met |
| Open | Warm, likewise | 2x | 2.4x, 4.0x; 2.2x on Parquet | Met |
| Open | CPU seconds per GB, warm | 15 | 3.9, 4.4; **older**: 9.4, 8.4 | Met |
| Open | Python word count and risk job, against Hadoop | 2x | 2.7x, 3.7x, **older** | Met |
| Open | Storm over calm, 24 peers: median, worst | 1.75, 2.5 | 1.32, 1.53 | Met |
| Open | The same times the share of peers present | 1.25 | 0.99 | Met |
| Both | Storm, against a rival that finishes | 2x | Spark stalled in every storm that it was given | No ratio |
| Two floors | Calm, against the fastest rival: cold, warm | 1.5x | 5.6x, 6.9x; **older**, at 4 GB: 2.1x, 2.1x | Met |
| Two floors | Bytes that cross, over the packed shuffle and output | 0.75 | 0.11, **older** | Met |
| Two floors | Storm over calm: median, worst | 1.75, 2.5 | 1.64, 1.99; one storm run again, 2.51 | Met; **missed** in that run |
| Two floors | The same times the share of peers present | 1.25 | 1.07 | Met |
| Any | Stalls | 0 | 0 | Met |
| Any | Wrong answers | 0 | 0 | Met |
| Any | Maps re-run while a copy was in reach | 0 | The beds can't tell; [the simulator](../docs/simulator.md) and [the outside audit](../CONTRIBUTING.md#longer-tests) found none | Met there |
| Any | Copies' worth on disk, also after each storm | 6 | 5.5; 5.98 at most | Met |
| Any | [Leader lost to the next commit](seat-rules.md#measurements) | 3 s | 1.8 s at worst on 12 peers; 2.6 s on 4,000 | Met |
| Any | [An idle peer](earlier-results.md#an-idle-peer): memory, CPU | 80 MB, 0.5% | 75 to 117 MB; 0.3 to 1.4% | **Missed** |

## Open

| 8 GB, 12 peers of 2 slots | Every run | Median | Worst | CPU s/GB |
|---|---|---|---|---|
| deskfarm, cold: after the put, then twice after a restart | 2.5 (2.9), 2.4 (2.7), 2.6 (2.9) | 2.5 | 2.6 | 5.7 |
| deskfarm, warm | 1.9 (2.3), 1.7 (2.0), 1.9 (2.2) | 1.9 | 1.9 | 3.9 |
| Spark, cold | 11.5 (13.4), 10.4 (12.2), 10.5 (12.3) | 10.5 | 11.5 | 28.5 |
| Spark, warm | 5.2, 4.4, 4.4 | 4.4 | 5.2 | 12.1 |
| Spark, warm, on Parquet made in 4.2 s | 4.0, 3.8, 4.1 | 4.0 | 4.1 | 9.1 |
| Hadoop | 34.1 (35.6) | | | 90.6 |
| DuckDB, on local files | 3.0, 2.7, 2.8 | 2.8 | 3.0 | 7.8 |
| DuckDB, on local Parquet | 1.6, 1.6, 1.6 | 1.6 | 1.6 | 5.0 |

| 16 GB, 24 peers of 1 slot | Every run | Median | Worst | CPU s/GB |
|---|---|---|---|---|
| deskfarm, cold, likewise | 4.9 (5.5), 6.1 (6.6), 5.7 (6.3) | 5.7 | 6.1 | 7.6 |
| deskfarm, warm | 3.4 (3.9), 3.5 (4.0), 3.5 (4.0) | 3.5 | 3.5 | 4.4 |
| deskfarm, after each storm | 3.9, 4.0, 4.2, 3.8, 3.9, 3.9, 4.3, 4.1, 4.0 | 4.0 | 4.3 | 5.1 |
| Spark, cold | 32.3 (36.1), 26.8 (30.2), 25.9 (29.1) | 26.8 | 32.3 | 39.4 |
| Spark, warm | 14.1, 13.7, 14.2 | 14.1 | 14.2 | 17.5 |
| DuckDB, on local files | 6.2, 5.7, 6.0 | 6.0 | 6.2 | 8.0 |

deskfarm's put took 13.8 s and its parity 12 s more; HDFS's took 39.3 s. Spark is slower here than its 8 GB and DuckDB
suggest, and the cause is not known, so trust the 12 peers' ratios more. The **older** ratios at this size are 4.3x cold and 2.4x warm.

| Storms, by seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | Median | Worst | Calm |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 24 peers, five jobs | 33.4 | 28.2 | 28.9 | 28.7 | 29.7 | 27.5 | 31.0 | 33.5 | 25.7 | 28.9 | 33.5 | 21.9 |
| Mean share present | 0.64 | 0.73 | 0.81 | 0.67 | 0.74 | 0.81 | 0.65 | 0.69 | 0.83 | | | |
| Finished maps re-run | 1 | 1 | 0 | 0 | 2 | 4 | 4 | 0 | 0 | | | |
| HDFS blocks that would go home | 14 | 4 | 9 | 10 | 9 | 11 | 11 | 10 | 10 | | | |
| 12 peers, ten jobs | 25.4 | 21.4 | | 24.5 | | | 24.3 | 22.5 | | 24.3 | 25.4 | 19.7 |

In an **older** run of those nine storms Spark stalled every time, and was cut off at 31 to 55 s. It had only 1 GB in the full 720
blocks, on a loaded machine, which took it 7 to 14 s when calm. Hadoop reads the same HDFS, and wasn't run in a storm.

## Two floors

| 16 GB, 24 peers of 1 slot | Cold | Warm | MB across in a warm job |
|---|---|---|---|
| deskfarm, restarted to be told the trunk's speed | 11.7 (12.5), 13.3 (13.9) | 7.8 (8.2), 7.4 (7.9), 7.7 (8.1) | 6 |
| deskfarm, after each storm | | 8.1 to 9.7 | 6 |
| Spark on one floor | 71.8 (75.9), 67.2 (70.6) | 53.0, 50.2, 52.8 | 351 |

Keeping to one floor is Spark's best. On both, its **older** runs took 153 s cold and 136 and 191 s warm, with 2,827 MB across.

| 4 GB, **older**, on a loaded machine | Cold | Warm | MB across: cold, warm |
|---|---|---|---|
| deskfarm, not told the trunk's speed | 16.6 (25.4) | 7.8 (10.5), 7.9 (9.8) | 414, 3 |
| Spark on one floor | 35.3 (41.0) | 16.7, 15.6 | 91, 91 |
| Hadoop | 70.9 (75.9) | | 578 |

deskfarm [keeps such a job to one floor](../docs/scheduling.md#floors), and copies its output to the other afterwards. At 8 GB, 3 MB
crossed during a job and 137 MB after its commit, for a shuffle of 1,090 MB and a packed output of 133 MB (**older**).

| Storms, by seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | Median | Worst | Calm |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 16 GB, three jobs | 44.0 | 35.7 | 33.7 | 37.6 | 49.8 | 36.5 | 50.6 | 53.4 | 45.9 | 44.0 | 53.4 | 26.8 |
| Mean share present | 0.63 | 0.72 | 0.82 | 0.66 | 0.68 | 0.79 | 0.63 | 0.65 | 0.73 | | | |
| MB across | 255 | 174 | 53 | 157 | 231 | 67 | 330 | 403 | 218 | | | |
| Finished maps re-run | 3 | 0 | 0 | 0 | 5 | 6 | 6 | 1 | 0 | | | |
| HDFS blocks that would go home | 21 | 8 | 20 | 15 | 12 | 13 | 12 | 5 | 7 | | | |

The span was 24.4 s, since the first calm jobs were the quickest. Against that, the median is 1.80 and the worst 2.19.
Seeds 2, 7 and 8 were run again at `e2e8c26`, on a slower host, where two calm jobs took 24.6 s. They took 61.6, 47.2 and 48.1 s:
2.51, 1.92 and 1.96 times as long. Seed 2 takes nine PCs from one floor, and
[costs most if the job is on that one](floors.md#a-floor-that-empties). That run made 38 maps again, and sent 628 MB across.

Spark was given seed 3, a late exodus. It stalled in its first job, and was cut off at 189 s.

## Other jobs, on 12 peers

| Python, 2 GB, one run each, **older** | deskfarm | Hadoop Streaming | CPU s/GB |
|---|---|---|---|
| Word count | 13.7 (14.5) | 36.6 (40.2) | 144 against 370 |
| Risk job | 7.6 (8.5) | 27.9 (30.8) | 81 against 276 |

Hadoop has no `--csv-columns`, so its risk job has another mapper, which splits the CSV in Python.

| First, again | 10 MB | 2 GB |
|---|---|---|
| Word count | 1.3 (1.8), 0.3 (0.9) | 2.7 (3.0), 1.8 (2.2) |
| Sort | 1.1 (1.4), 0.2 (0.5) | 3.5 (4.0), 2.5 (2.8) |
| Join | 0.6 (0.9), 0.2 (0.4) | 2.0 (2.3), 0.8 (1.1) |
| `put`; `get` of claims | (0.7); (0.5) | (2.9); (1.9) |

Through 1 Gb/s ports, 2 GB of random bytes were put at 888 Mb/s and got at 922, counting the command's start. Claims compress,
and went at 2,740 and 3,497.

| Risk job with `--memory 64MB`, **older**: first, again | Seconds | CPU s/GB | Spill files seen | Peak private MB a peer |
|---|---|---|---|---|
| 2.4 GB | 3.4, 1.6 | 28.3, 13.0 | 129, 66 | 537, 557 |
| 8 GB | 5.8, 3.8 | 14.4, 10.2 | 390, 324 | 653, 664 |
| 24 GB | 12.8, 10.5 | 11.4, 9.7 | 1,297, 1,240 | 730, 735 |

## Against the first run

`bench/risk`, three times each in turn, on one of the slower machines, with nothing else running. It doesn't pause before the
cold job, and its warm figure is a median of three.

| Commit | Cold | Warm | Put | Parity afterwards |
|---|---|---|---|---|
| `5909be2` (`first-run`) | 13.58, 8.74, 8.93 | 5.48, 5.14, 5.07 | 13.7, 14.4, 14.4 | 39, 37, 38 |
| `7e769f2` | 3.73, 3.90, 3.55 | 2.93, 4.04, 3.04 | 9.6, 9.3, 9.6 | 13, 13, 13 |
