# How fast SQL is, and why

`bench/sql --scale 5`: TPC-H on 5.6 GB of CSV, with five peers of two slots on ten cores. The machine's other cores were busy. It is one run, and no TPC result.
A client that stays running times each query from its text to its last row. Spark 4.3 runs in one process on the same cores, so it has no network, copies or encryption, and its answers are not checked.

| Seconds for 22 queries | Cold | Second round | Third |
|---|---|---|---|
| deskfarm, stored CSV | 24.6 | 19.5 | 17.6 |
| deskfarm, Parquet | 30.3 | not measured | not measured |
| Spark SQL, Parquet | 72.8 | 61.4 | 59.8 |
| DuckDB in one process, Parquet, with the comparison of answers | 5.6 | 5.9 | 5.5 |

A `GROUP BY` with `ORDER BY` on 124 MB took 0.15 s at the median of 40, and 0.32 at worst.
On 5 GB the risk query took 50 to 59 CPU s warm, and the Java job 20 to 21. That misses the aim of twice the job's.

## What was tried

These are CPU seconds in all peers and workers, warm, for three peers on an overloaded machine. Each is one to three runs, and differences under a tenth are noise.

| Change | Before | After |
|---|---|---|
| TPC-H: maps in few whole waves, reducers by the columns that are read, a broadcast's rows counted against its limit, and no idle threads. Made together | 146, in 2,000 attempts | 92, in 670 |
| Risk query, 2 GB: a trial of the `GROUP BY`, after which rows are shuffled whole, by the outer grouping's keys | 29 | 26, under twice the load |
| The same: short texts copied as two words. On one slot a peer, so not like for like | 26 | 20 |
| The same with 12 or 40 reducers for 3, to keep hash tables in the cache | 20 | 22; 24 |
| The same with larger thresholds in glibc's `malloc` | 20 | No fewer page faults |

**Maps.** Stages first got the risk job's sizes: six waves, tapering. But a query reads a quarter of the columns, so a map computed for some 50 ms, cost the peers 18 more,
and built its broadcasts' hash tables again. Query 21 built one of 3.6 million rows in each of about 50 maps.

**Threads.** `perf` ran out of file handles, which showed that each database had started 128 threads for I/O.

**Partial totals.** Of 130,000 consecutive transactions, 98% belong to different claims, so a map's totals merged almost nothing. A task could find that out by itself,
but only a stage before can also change the shuffle's key, and so save the second shuffle. That is safe only if no outer key is busy, which the same trial shows. It costs each large `GROUP BY` on a table one short stage.

## Where the time goes

In TPC-H, workers have three quarters of the CPU. Of theirs, DuckDB has a third, Java 40% and the kernel an eighth, and no function has over 8%.
The cores are about 55% busy, since 95 stages each wait for their last task and for several rounds of the log.

## At 2 GB a core

`bench/sql --scale 8 --peers 4 --slots 1`, on four cores of a machine whose other cores were overloaded. Each row is one run, and they were not alternated, so a tenth is noise. Every answer of ours was checked.

| 22 queries | Cold, s | Warm, s | Warm, CPU s | Attempts | Shuffled, MB |
|---|---|---|---|---|---|
| Stored CSV, as above | 70.1 | 57.6 | 195 | 723 | 746 |
| Bloom filters on joins, packed short texts, stored partial totals, and one memory test for a query. Made together | 67.9 | 53.1, 54.5 | 180, 182 | 727 | 369 |
| And samples from chunks' first rows, and no large filter on a side that has been joined | 68.6 | 53.4 | 178 | 727 | 374 |
| And maps of 2 GB instead of 500 MB | 61.5 | 48.5 | 162 | 420 | 375 |
| Parquet, with maps of 500 MB of the columns that are read, and a footer read once for a task | 96.0 | 81.9 | 270 | 442 | 372 |
| Spark SQL, Parquet | 219 | 230 | | | |
| DuckDB in one process, Parquet | | 19 to 21 | | | |

Spark's second figure ran beside our Parquet, on four other cores, after a warm-up with only the first eleven queries. That took 15% off those, so fully warm it would be about 210 s, or 185 in the hour of its first figure.
The maps' final rule was not timed on CSV. The roofline is DuckDB's 80 CPU s, so we are at 2.4 times its time from CSV and 4 from Parquet.

**Wrong guesses.**

- That idle cores were the gap. At this size they are 85% busy, and CPU is what counts.
- That halving the shuffle would give a quarter. Queries 3 and 10 gained that, but every map builds its filter anew, which cost query 21 all that it saved until large filters were held back.
- That a 64th of a chunk, from its middle, makes a cheap sample. Query 3's took three quarters as long as its real scan.
- Huge pages for `malloc`. DuckDB's tables come from its own jemalloc, which was built without them.

**What is left.** From CSV, opening a split costs 1 ms, or 6% of all. From Parquet, workers spend 10% in snappy, 8% in the collector and 6% in the store's zstd.

## The risk query

| CPU s, warm | Query | Java job | Ratio |
|---|---|---|---|
| 3.3 GB on five peers, before | 54.8, 47.2 | 26.2, 23.0 | 2.1 |
| With short texts packed, and each key sent once and not twice | 46.4, 45.8 | 26.8, 23.0 | 1.7, 2.0 |
| And no pieces kept on the heap; 2 GB on three peers, on overloaded cores | 29.0, 28.6, 24.0 | 14.6, 12.4, 14.9 | 1.6 to 2.3 |

So it is at about twice the job's, and the gain is within the noise. Sending keys once took the shuffle from 725 to 487 MB; the job's is 380.
DuckDB's two groupings are a quarter of the whole, mostly cache misses. Given rows in 64 clusters they took a third less in a trial, but with many reducers no block is that narrow. 30 or 80 reducers gained nothing.

## Small queries

`bench/small-queries --gb 3.3 --peers 5 --seconds 30`, on ten cores: five a second from one user, of eight kinds, on tables of 20 to 900 MB. One run of each, with 150 queries beside the job.

| | Before | With partial totals stored, and finished by one task |
|---|---|---|
| Alone: median; worst | 0.23 s; 0.68 s | 0.22 s; 0.97 s |
| Cores that they use; attempts each | 3.6; 4.7 | 3.2; 4.0 |
| Beside the risk job: median; 99th percentile | 0.54 s; 1.9 s | 0.68 s; 1.9 s |
| The job's time beyond their own CPU | -9% | +5% |

The job alone took from 1.8 to 3.7 s, so the last row can't tell 10% from nothing. The change shows no gain in time, and is kept for its fewer tasks.

After 1,200 tiny queries a seat's folder had 0.6 MB, against 0.5 before, and there were no more files. Its heap grew by 3 to 4 MB, in the log's tail, the timeline and remembered answers.
A tiny query costs all processes 0.2 CPU s, and the task is under a tenth of that.

The command takes 1.1 to 1.3 s on the loaded machine, where `ls` takes 0.64, and no part of its profile stands out.
A user's first query starts a worker: 1.9 CPU s in one run, and 1.5 to 1.7 in four with a query's tasks in the start-up cache. Nearly half is the compilers'.
**Workers are for one user and stay two minutes, so most of 500 analysts would pay that each time.** That is the next thing to work on.

## In turn with Spark, on a quiet machine

[The earlier results](earlier-results.md#sql) have the three turns. By their medians, the second round is 3.6 times as fast as Spark's from CSV, and 2.9 from Parquet.
The worst pair gives 2.3 and 1.5, which would miss. In that turn of ours the host kept the cores waiting for 60 s, and plain DuckDB slowed as much as we did. Spark's second round was 16% quicker than its first, so a third might gain a little more.

## On eight busy cores

At `8dc15190`, with four peers of two slots and 8 GB. The machine's load was 100 to 300 on 32 cores, and other work ran on these eight.

| CPU s, warm, in turn | Risk query | Java job | Median ratio |
|---|---|---|---|
| `bench/sql --parts risk` | 85.9, 91.4, 84.1, 68.0, 81.2 | 43.8, 42.3, 45.1, 38.7, 37.2 | 1.96 |
| Again | 71.0, 67.5, 86.1, 82.8, 86.0 | 50.0, 40.4, 40.8, 40.4, 39.6 | 2.05 |
| By its harness, in turn with the two trials below | 98.7, 84.8, 71.2 | 29.5, 36.3, 27.8 | 2.56 |

The median of the 13 pairs is 2.1, which misses. The profile is flat: DuckDB has 31%, the workers' Java 31%, the kernel 14% and libc 9%.
The largest functions are `memcmp`, at 5 to 8%, DuckDB's search for groups, at 5%, and `BlockColumn.append`, at 3.4%. Two guesses were tried, and neither gain stands out from the noise, so nothing was changed.

| Trial, with the same output | CPU s |
|---|---|
| 88 reducers for 11, so that hash tables are smaller | 83.7, 82.7, 79.1 |
| `arg_max` by one number for `max` of a tuple, to see what a rule against its sort keys could gain | 80.0, 77.4, 80.0 |

| Small queries | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 100 on a cold cluster: median; worst, s | 0.34; 2.4 | 0.64; 8.5 | 0.80; 5.1 |
| 100 alone: median; worst | 0.33; 1.3 | 0.39; 2.1 | 0.35; 2.7 |
| 200 beside the job: median; 99th percentile | 0.96; 3.3 | 1.51; 5.4 | 1.16; 4.5 |
| The job alone | 6.2 to 7.9 | 6.5 to 9.4 | 5.9 to 10.8 |
| The job beside them | 6.1 to 10.5 | 13.0, 13.3 | 7.2 to 19.5 |
| Beyond their own CPU | -24% | +18% | +24% |

They take 2.5 cores, which is a third of this bed and would be a tenth of Open. The last row still can't tell 10% from nothing; that needs 24 quiet cores.

38 new statements of the kinds that actuaries write, on that benchmark's tables, all gave DuckDB's answers.
One had to be reworded: plain DuckDB was stopped after six minutes on a window with a running `count(note) FILTER` over 900 MB, which the cluster had answered in 11 s. That answer is unchecked.

## Parquet, and two more suites

`bench/sql --parts web,groups` has 24 queries of ClickBench's kinds and 15 of H2O's, on five million rows of stored CSV. Their first run, on four busy cores, took 80 and 17 s warm, where DuckDB took 5.5 and 3.2 on Parquet.

- **Ids of 19 digits** made most of that first gap. Plain numbers ended at 18 digits, so each went through a regular expression: over 3 s for a column. They now have a loop of their own.
- **`count(*)`** read a column just to count, and happened to take one of those. It now asks for a column that no file has.
- **A cycling column** was stored at 64 bits a value, so its file stayed text. See [direct queries](direct-queries.md#the-table-that-was-stored-as-text).
- The large join and grouping have flat profiles: DuckDB a third, and then packing, copying and hashing blocks.

With those mended, the warm rounds took 90 CPU s for 291, and 36 for 49. That is one run of each, and the machine was busier the second time: the suites took 38 and 16.5 s, which is 4.4 and 3.8 times DuckDB's in the same run.

In TPC-H on Parquet at scale 3, reading took 64% of the workers' CPU, and DuckDB 18%.

| Part | Share | What was done |
|---|---|---|
| The library's decoding: an array for each page and each string, and copies to and from native memory | About 22% | `PlainPage` decodes plain and dictionary pages a batch at a time. That part is now about 6% of a smaller whole. The library keeps booleans and the rarer encodings |
| Snappy | 15% | Nothing. On the file's own pages a decoder of ours was 6 to 29% quicker, and aircompressor slower. That is 3% of all, for code that we would have to keep |
| The store's own zstd, over Snappy's bytes | 9% | Nothing. It saves 8 to 24% of most large pages and 72% of one, and an office's disks are slower than zstd |

The warm round went from 123 CPU s to 100 and 95, in single runs on a busy machine, with the decoder and some smaller changes. That is 3.0 times DuckDB's time in the same run, where it was 4.5.
Spark was not timed in turn with it on a quiet machine, so four times its speed is not shown. By the CPU alone, the earlier 2.9 would now be about 3.7. One cold round of each, at a load of 95, took 56 s and Spark 176.

The decoder gave DuckDB's digest for 41 files from pyarrow, of both page versions, five codecs and four encodings.

## Parquet in small frames

In TPC-H at scale 3 the store's own decoding was 22% of the workers' 60 CPU s, and zstd 13. A column of a row group has 15 to 600 kB, and a frame had 256, so three quarters of that went on frames of which only a part was wanted.

| Option | Verdict |
|---|---|
| Frames that end where columns do | They need a sealed index, since a reader may pass a frame only if it knows its length. That is a new format, for a tenth more than the next |
| **Frames of 64 kB, which the first one announces by its length** | Older readers still read them |
| **zstd only where it takes a third off,** as a table may be half as large again as text | The stored files grow by 12%. A query still reads fewer bytes |
| Keep decoded pages in the worker | It would flatter a benchmark, take a task's memory, and outlive a purge |
| Our own Snappy, again. One array for input and output makes its loop free of branches | Slower than the library on four of seven pages. With branches it is about 15% quicker, or 4% of all |

The two were made together: the store's share fell to 10%, and the workers' time to 50 s.

`bench/sql --scale 4 --parquet --peers 4 --slots 1`, on four quiet cores, in turn, three times each. Other benchmarks had 12 more cores. Spark ran in one process, beside the older build, and its answers were not checked.

| Seconds for 22 queries | First round | Second | Third |
|---|---|---|---|
| `a705a2cd` | 36.0, 41.6, 37.4 | 27.0, 30.7, 26.9 | 27.7, 26.4, 27.3 |
| With those frames, and one buffer for a column's row groups | 33.3, 35.0, 32.0 | 25.1, 22.6, 22.5 | 21.9, 22.5, 23.1 |
| Spark SQL | 100.0, 110.1, 103.4 | 88.7, 80.4, 82.5 | |
| DuckDB on the local files | 7.6 to 8.8 | 6.8 to 7.8 | |

By the second round's medians that is **3.65 times** Spark's speed, from 3.05. The worst pair gives 3.2.
Of the workers' time, Snappy now has 24%, DuckDB 26%, and no other step over 6%. The peers and the client have a fifth of all, and the cores are idle for a fifth, between 96 stages.
