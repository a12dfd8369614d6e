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
The cores are about 55% busy, since 95 stages each wait for their last task and for several rounds of the log. That is the next thing to work on.
The risk query shuffles 20 bytes a row, with its policy as text.
