# Ordinary jobs

## Problem

The engine had been tuned on the risk job, whose records are all whole numbers. `bench/ordinary` has nine other
jobs, with text keys, doubles, wide values, a join, sorts and iterations. Each step is also written in SQL, and
every answer is compared with DuckDB's. Sums of doubles are taken in whole units, so that the comparison is exact.

## Before and after

Six peers of one core, 0.5 GB for each job, one run cold and one repeat. The machine had a load of 55 to 115,
so the table has CPU seconds, and differences under a fifth mean little. The release ran ten minutes after
`f8cad6e`, without the last two jobs. Every answer was right.

| | DuckDB | Release: cold, again | `f8cad6e`: cold, again |
|---|---|---|---|
| k-means, 5 steps | 34, 37 | 314, 329 | 60, 36 |
| Grep | 2.9, 2.0 | 18.5, 6.6 | 16.2, 6.8 |
| Grouping by two texts | 2.7, 3.3 | 36.3, 12.7 | 25.2, 10.1 |
| Join with wide values | 6.6, 7.2 | 48.0, 20.8 | 45.2, 18.4 |
| Sessions, by a secondary sort | 5.4, 4.8 | 27.1, 7.5 | 22.7, 8.3 |
| Word count | 14.1, 14.5 | 40.4, 21.6 | **50.8, 28.5** |
| Sort | 6.7, 7.5 | 28.4, 11.7 | **30.9, 16.5** |
| Inverted index | 87 | | 77, 49 |
| PageRank, 3 steps | 75 | | 162, 142 |

The worst gap, k-means, had three causes. Doubles of full precision were parsed slowly, and each step's
parameter [started cold workers](isolating-tasks.md); those two were not measured apart. Then its static array of
columns had each task compile the job again. Keeping classes whose arrays are unchanged, with the other changes
of that half hour, took its workers from 24.2 to 15.5 CPU seconds on 0.4 GB.

**Word count and sort got slower**, by a third. Between the two builds the shuffle was rebuilt and its records
gained checks. In profiles of a build in between, a third of word count was cache misses in the combiner's table;
sort was 30% zstd, 12% copying texts and 10% hashing them. Copying a line for the job was 1% of each.

## What is left

- Grep is 63% Java's regular expressions, which are the job's own code.
- Peers take about a fifth of each job.
- Steps still pass text. Splitting and parsing it is about a tenth of PageRank, so stored columns would not close its gap.
- A [cold worker](cold-tasks.md) costs about three CPU seconds, which is most of a small job's first run.

With the warm-up gone, `-XX:InlineSmallCode=600` was tried again against the default. Workers' CPU seconds, cold
and in a third run: the risk job 14.7 and 5.1 against 18.7 and 5.8; word count 25.4 and 15.1 against 29.5 and
15.6; grep 8.2 and 3.4 against 6.6 and 3.8. It stays.

## Doubts

DuckDB's SQL for the index, k-means and PageRank uses lists, and is probably not its best. Our lead in wall
time on those three is no evidence. Without them the geometric mean is 1.66 times DuckDB's time, not 1.10.
