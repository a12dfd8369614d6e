# The Open target, and why it is missed

The target is 3.5 times warm Spark, and 6 times cold. [The figures](earlier-results.md#open) are 2.5 and 5.2.

## Roofline and profile

Spark's 7.5 s allows 2.1 s, or 51 CPU seconds on 24 cores that never idle. A warm job takes 50 to 62, of which the peers have 21 to 25.
The disk syncs the job's 3 GB in about 1 s. Cold, the target allows 3.6 s, and the job's 85 CPU seconds alone take 3.5.

Both profiles are flat. In the peers, the network thread has 38% (BoringSSL 11), taking in copies 18%, the previous job's parity 10%,
the event loop 9% and gathering 6%. In the workers, maps have 52% and reduces 38%, and no method has more than 6%. A cold job adds
about 38 s in the workers, half of it compiling.

Cores also idle for about 0.3 s as the maps end, and many stores then finish at once. That suggests a wait for the shared disk's
flushes, or for the last job's files to be discarded. Neither was confirmed.

## Designs tried

All ran in turn on quiet machines, with 8 GB on 12 pinned peers. These trials' answers were not checked.

| Design | Warm seconds | Verdict |
|---|---|---|
| 24 or 48 ranges in place of 72 | Medians of three: 3.32 and 3.16, against 3.00 | Dropped |
| 120 maps in place of 360 | Medians of three: 2.90 against 3.01 | Led to the next |
| No last map under 0.3 s, and short reduces queued ahead (`b83d46d`) | Medians of twelve: 2.66 against 2.81 | Kept; within the noise |

Maps shrink as the backlog does. In a short job that began with half of the input left, and ended in maps of 8 MB. The floor is a time,
so slow mappers still taper. It cut about 255 maps to 190. The two changes were not timed apart, nor on Two floors.

Not built: writing new runs over deleted files, which took 2.0 s for 3 GB against 3.0 on a loaded disk, but is unsafe while
objects are hard-linked; and putting a result's parity off while the next job runs, which only moves the cost.

`bench/open` used to force 360 maps on both systems. Spark is quicker with 96 (8.1 s against 8.7, one run each), so it was given those.
deskfarm now runs with its defaults, which measured no better than 360.

## A slowdown after a put

At `b83d46d`, on two machines of two, warm jobs that followed the put took 4.4 and 6.8 s (medians of three), with no more CPU. They sent 1,070 to
1,160 MB between the floors, and their maps spent 220 to 260 s storing. After a restart the same store gave 2.85 s, 670 MB and 60 s.
The draft, which had an earlier form of `3f3104e`, took 3.3 s after its put and sent 630 MB.

So the suspect is the choice of one band for both floors, which the put's traffic makes look safe. In the run whose logs were kept, the trunk was never
declared full. A slow disk after the put has not been ruled out, and the 8 GB runs were not repeated.

One band now needs a speed that was stated or found by filling the link. Before and after that change, on 6 GB, three clusters each in turn:

| | Warm seconds | MB across |
|---|---|---|
| With the put's peak as proof | 2.4, 2.8, 2.3; 2.4, 2.1, 2.3; 2.4, 2.5, 3.2 | 470, 470, 548 |
| Without | 2.1, 2.1, 2.2; 2.4, 2.2, 2.4; 2.2, 2.1, 2.2 | 471, 470, 471 |

The symptom, more bytes across and longer storing, showed in one job of nine before and in none after. That fits the suspicion, and doesn't prove it.

## Small jobs behind scripts

A script that had read all its input always looked about to end, so it was never pre-empted. Three small jobs behind 60 s tasks took 56.5,
9.6 and 2.9 times their time alone, on a loaded machine. Now an attempt that stands still is expected to do so for as long again, and
the worst of 20 was 5.2, on a quiet one.

## Earlier figures

### Open

`bench/open --seeds= --keep FOLDER` at `ddc5ec3`, three times: 8 GB on 12 peers of 2 slots. The first cold job follows the put,
and the others a restart. The rivals ran once, between the second time and the third.

| | Every run | Median | Worst | CPU s/GB |
|---|---|---|---|---|
| deskfarm, cold | 7.4, 6.4, 6.5 | 6.5 | 7.4 | 17.9 |
| The release, cold | 7.7, 4.7, 5.1 | 5.1 | 7.7 | 14.2 |
| Spark, cold | 25.2, 20.6, 19.4 | 20.6 | 25.2 | 55.9 |
| deskfarm, warm | 4.1, 4.0, 3.8; 4.0, 3.9, 3.8; 4.1, 3.7, 3.6 | 3.9 | 4.1 | 10.5 |
| The release, warm | 4.8, 4.4, 4.4; 3.9, 3.5, 3.5; 3.3, 3.3, 3.2 | 3.5 | 4.8 | 9.0 |
| Spark, warm | 10.1, 9.3, 8.6 | 9.3 | 10.1 | 23.3 |
| DuckDB, on local files | 7.2, 5.8, 5.7 | 5.8 | 7.2 | 15.7 |

**deskfarm's put stores CSV by column, so its jobs skip parsing that the rivals do on every run.** In one run each, the put
took 12.2 s and its parity 13 s more, for 28.7 CPU s/GB. The release's took 9.9 s and 13, for 31.8; HDFS's 17.2 s, for 28.1.

### Two floors

`bench/two-floors --systems deskfarm --gb 8 --warm-runs 2 --seeds N --keep FOLDER` at `7ebd5e6`: half of the bed's usual
input, on 24 peers of 1 slot, with the pause cut to 4 s. The release keeps such a job to one floor; deskfarm uses both.

| | deskfarm | The release |
|---|---|---|
| Warm | 5.4, 4.7; 4.9, 4.5; 5.3, 4.8 | 5.6, 5.6; 5.2, 5.3; 5.1, 5.0 |
| CPU s/GB, warm | 13.8 | 8.0 |
| Four jobs in a storm: seeds 1, 2, 3 | 37.1, 37.5, 22.5 | 41.1, 44.1, 23.6 |
| The same over calm | 1.75, 1.81, 1.06 | 1.70, 1.91, 1.07 |
| Finished maps re-run | 3, 7, 0 | 0, 66, 0 |
| Cold | 8.4, 8.2, 8.4* | 9.0, 8.0, 7.5 |

\* With the change of `ddc5ec3`, on another machine, after a restart and a pause of 1 s. At `7ebd5e6` they took 9.5, 9.2 and 9.9 s.

### Ordinary jobs, beside DuckDB

`bench/ordinary --gb 0.5 --repeats 1` at `f8cad6e`: six peers of one core, and the same cores for DuckDB, which reads the
text. One run each, in seconds, **on a machine with a load of 55 to 115**.

| Job | DuckDB | Cold | Again | Again, over DuckDB |
|---|---|---|---|---|
| Grep | 0.6 | 2.8 | 1.2 | 1.9 |
| Word count | 2.8 | 9.1 | 5.4 | 1.9 |
| Sort | 1.6 | 6.4 | 3.2 | 2.0 |
| Grouping by two texts | 0.9 | 4.9 | 2.0 | 2.2 |
| Join with wide values | 2.8 | 10.5 | 4.3 | 1.5 |
| Sessions | 2.2 | 5.5 | 1.8 | 0.8 |
| Inverted index | 28.1 | 14.4 | 9.0 | 0.3 |
| k-means, 5 steps | 17.1 | 15.1 | 7.8 | 0.5 |
| PageRank, 3 steps | 34.5 | 30.6 | 26.7 | 0.8 |

The geometric mean is 1.10. It is 1.66 without the last three, whose SQL is probably not DuckDB's best.

## What the manual said of 0.2.0

"The release" here is `ebe29b8`.

`bench/open --seeds= --keep FOLDER`, three times, on a draft of `b83d46d`: 8 GB on 12 peers of 2 slots. The first time follows
the put, and the others a restart. The rivals ran afterwards, with `--maps 96`, which suits Spark better than 360.

| | Every run | Median | CPU s/GB |
|---|---|---|---|
| deskfarm, cold | 6.0, 4.2, 4.0 | 4.2 | 10.9 |
| The release, cold | 5.2, 5.3, 3.9 | 5.2 | 12.5 |
| Spark, cold | 24.7, 19.0 | 21.9 | 56.9 |
| deskfarm, warm | 3.3, 3.1, 3.3; 3.5, 3.1, 2.9; 2.9, 2.7, 2.6 | 3.1 | 7.8 |
| deskfarm, warm, in the release's 360 maps | 3.1, 3.0, 2.9 | 3.0 | 8.0 |
| The release, warm | 3.7, 3.5, 3.3; 4.7, 3.5, 3.6; 3.4, 3.6, 3.0 | 3.5 | 9.0 |
| Spark, warm | 9.3, 7.5, 7.4 | 7.5 | 20.2 |
| Spark, warm, on Parquet | 6.3, 6.7, 6.3 | 6.3 | 15.6 |
| DuckDB, on local files | 5.2, 5.5, 5.3 | 5.3 | 14.6 |

Today's code was timed only on 6 GB, after the put, on three clusters: 3.4, 4.0 and 3.6 s cold, and 2.1 to 2.4 s warm.

**deskfarm's put stores CSV by column, so its jobs skip parsing that the rivals do on every run.** The put took 11.4 s and its
parity 13 more; HDFS's took 12.2.

**Storms.** With `--maps 360`, six jobs took 25.7, 25.9 and 19.9 s in seeds 1 to 3, and 21.0 when calm. No finished map ran again.

## 0.4.0 gained nothing here

[In turn with 0.3.0](earlier-results.md#open), its cold job was level, and its warm one 6 to 9% slower in all three pairs, on 6 to 14% more CPU. What halved the Fleet's time was sharing cores and a cheaper leader.
Twelve peers with their own cores need neither. The first map ends about 0.2 s later than it did, in two pairs of three. We did not find out why.
