# Cold tasks

## Problem

On 12 peers, each worker JVM runs only 30 maps and 2 reduces of the 8 GB job. In a fresh JVM that share cost nearly twice its warm CPU. The compiler's log showed why: C2 inlined the engine into each of the job's methods, and compiled the result several times. A reduce was mostly over before its compiled code arrived.

## Options

In the units of [shuffle-sorting.md](shuffle-sorting.md), with an ahead-of-time cache; medians of four, on two cores.

| | Cold map | Cold reduce | Sum | Warm sum |
|---|---|---|---|---|
| As it was | 7.37 | 3.32 | 10.7 | 6.2 |
| `-XX:InlineSmallCode=600` | 7.33 | 2.72 | 10.1 | 5.9 |
| That, and `PretenureSizeThreshold=1m` | 6.87 | 2.66 | 9.5 | 5.9 |
| Those, and `FreqInlineSize=80` | 6.90 | 2.70 | 9.6 | 5.8 |
| A warm-up job, and pretenuring | 5.91 | 2.76 | 8.7 | 6.4 |
| A warm-up job, pretenuring and `InlineSmallCode=600` | 5.05 | 2.30 | 7.4 | 5.8 |

`WarmUp` runs a made-up CSV job in a spare worker until the first real task comes. Alone it disappointed, because the compiler threw much of its work away and inlined the engine again into the real job. A lower `InlineSmallCode` makes it call the engine's compiled methods instead, and costs nothing warm. The two belong together. Pretenuring's gain is within the noise, and was measured with a 32 MB nursery; it was left out. Without it, the warm-up took the cold job from 11.4 to 7.8 CPU-s/GB (medians of three).

The warm-up takes 2.2 to 4.1 CPU-seconds. It is not free: it moves work to before the submit, and helps only a worker that has been idle that long.

## What did not help

CPU-s/GB for a cold map and reduce, medians of four, against 9.65 and 4.87:

| Tried | Map | Reduce | |
|---|---|---|---|
| Never inlining the object codec | 8.84 | 5.11 | It had the longest single compile, but no clear gain |
| That, and compiling in the foreground (`-Xbatch`) | 9.88 | 4.13 | Maps took 4.6 s in place of 3.5, as cores stood idle |
| That first one, with no loop unrolling or predication | 10.46 | 5.41 | |

Training the ahead-of-time cache on a whole peer's share was no better than training it on 4 MB.

## The warm-up is gone

The made-up job had become the risk job under other names, and what started it was 50 MB arriving on a peer:
the benchmark's put, and then its run. On a real night no PC has just had 50 MB. So it flattered one job in one
benchmark. It and the forecast were removed, and the start-up cache is now trained on a table with a column of
each type. A first job straight after a put loses the gain shown above. The code is last in `0ac24e9`.

A cold worker was then profiled on [ordinary jobs](ordinary-jobs.md). In a grouping of 0.4 GB, three workers
took 11 CPU seconds cold and 2.6 warm. For each worker, the difference was about 0.9 s of C2, 0.4 of C1, 0.7 of
running code that was not yet optimised, and 0.5 of starting. A further 0.3 s, and the compiling that it caused,
was zstd-jni 1.6 linking every function of its library through the foreign function API at first use. The
packaged jar now has only its JNI binding, which also spares peers and commands.

Workers' CPU seconds in a first job: single runs in turn, three peers of one core, at a load near 70.

| | Grouping, 0.4 GB | Risk job, 1 GB |
|---|---|---|
| Before | 13.3 | 16.8 |
| zstd through JNI (chosen) | 11.1 | 15.5 |
| That, and C1's thresholds five to ten times as high | 11.6 | 16.4 |
| That first one, and less inlining in C1 | 10.5 | 15.7 |
| That first one, and replaying the cache's profiles | 13.2 | 17.2 |

What is left is under three CPU seconds for each worker, once. It matters to small jobs and not to a night.
The JDK's cache holds no compiled code yet, which is what would remove it.

## Getting compiled code sooner

Compiling in the foreground saved a fifth of a cold worker's CPU, but left cores idle. So the cost was partly the wait:
with a task on every core, a compiler got half of one, and the tasks ran slow code meanwhile. On Linux a task's thread
now runs at `nice` 19, below the compilers. And the engine's loops, which are called seldom and run long, were compiled
twice: for the running call, and for the next.

One peer's share of the risk job, 0.67 GB, with the engine alone on two cores. Twelve ran at once on a quiet 32-core
EPYC machine, at `0e1da45`. Medians of eight; differences under 0.3 CPU-s/GB mean little.

| | Cold, s | Cold, CPU-s/GB | Warm, CPU-s/GB |
|---|---|---|---|
| Before | 2.87 | 8.29 | 3.30 |
| Compilers ahead of tasks (`df2b499`) | 2.56 | 7.36 | 3.33 |
| That, and C2 seldom compiling a running call | 2.44 | 6.85 | 3.27 |
| Those, and C1 from a loop's second call (`b4e148e`, chosen) | 2.34 | 6.54 | 3.35 |
| *Each of the rest is added to the third row* | | | |
| Replaying the cache's profiles, trained on this very job | 2.56 | 7.38 | 3.24 |
| Compiling in the foreground | 3.32 | 7.52 | 2.78 |
| Four compiler threads | 2.49 | 7.01 | 3.19 |
| C2's thresholds three times as high; a third as high | 2.79; 2.50 | 7.77; 7.09 | 3.21; 3.51 |
| Unrolling at most 4; 8 times | 2.64; 2.38 | 7.41; 6.82 | 3.60; 3.48 |
| No vectors or unrolling | 2.65 | 7.38 | 3.91 |
| AVX2 only | 2.58 | 7.21 | 3.45 |
| Less inlining in C1 | 2.38 | 6.71 | 3.55 |
| No profile of calls and casts | 3.12 | 8.88 | 4.53 |

Even perfect profiles don't help, since the compiling itself remains. Of a real cold worker's 4 CPU seconds, on a loaded
machine, C2 took 0.75, C1 0.5, and first touches of 145 MB of heap 0.4. Two things look worth building, and were not:

- A cache for workers alone. The shared one loads 8,800 classes, and a JVM starts in 0.24 s with it, against 0.12.
- A smaller nursery. The first test of memory touches most of it, and once held up both slots for 0.27 s.
