# What a cluster's first jobs pay for

## The problem

The first risk job on a running cluster took twice the CPU of the third, and all cores were busy in both.
So every CPU-second in a peer or a worker is time.

## Method

Five peers of two cores each, and 3.3 GB of claims in 152 maps: each peer's share is that of the 8 GB
job on twelve. Figures are CPU-seconds for one job, summed over the five, from `/proc` for each thread
and from `perf`. The machine (32 virtual AMD EPYC cores) had a load of 30 to 140 from other work. Wall
times mean little, and the same job's CPU varied by a tenth. Each figure is one run.

| At the start | Workers | Of that, compilers | Peers | Of that, compilers | All |
|---|---|---|---|---|---|
| First job | 52.0 | 14.6 | 19.7 | 4.6 | 71.7 |
| Third job | 24.8 | 0.8 | 14.1 | 3.1 | 38.9 |

Cold workers also spent 4.3 on the kernel's clearing of fresh heap, and 2.5 in the interpreter.

## Workers

| First job | Workers | Optimising compiler |
|---|---|---|
| As it was | 47.6, 52.0 | 10.1, 10.8 |
| Nursery of 128 MB, not 256 | 42.5 | 9.5 |
| Nursery of 64 MB | 42.1 | 8.8 |
| 64 MB, and no huge pages | 44.1 | 10.1 |
| 128 MB, and no replay of the start-up cache's profiles | 41.2 | 9.6 |
| 128 MB, and thresholds about 12 times as high | 40.5 | 5.5 |
| All three (chosen, `c05ce16`) | 34.7, 38.2 | 3.9, 4.2 |
| A spare, started by the put (`9fc4d16`), with the old flags | 31.2 | 5.1 |
| A spare, with the new flags | 28.3 | 2.1 |

The compiler's log showed it optimising ciphers' set-up, path parsing and buffer constructors: code that
runs once a frame. Code that runs once a record passes the higher thresholds within milliseconds. With
64 MB, the second job spent 0.2 to 0.8 on collections in place of 0.1 to 0.4, so the nursery stays at 128.

A spare moves work, and doesn't remove it: warming five took 12.6 during the put. The flags are what
helps a peer that returns in the middle of a job. Such a peer also starts its worker before it has found
the leader; that gain was not measured.

A spare holds more memory than a whole idle peer. Starting one at every write would do that to a PC for
each chunk that reaches it in a day, so it takes 50 MB in a row.

### Output buffers

In a sort of 0.7 GB, warm workers spent 2.0 of 16.2 on collections and 2.1 on fresh pages: each reduce
made new buffers of 22 MB to cut its output. With the buffers passed on (`e34f1ce`), collections took
0.0 of 13.7.

## Peers

A peer moves sealed bytes. Its profile is flat: a third is the kernel, and no Java package has more than
a few percent. Yet its optimising compiler was nearly as busy in the third job as in the first, and unlike a
worker's, it runs at normal priority. User time of the peers in four jobs in a row, run in this order and
then in reverse:

| Compiler | First | Second | Third | Fourth |
|---|---|---|---|---|
| Default | 15.2, 11.5 | 11.0, 10.3 | 9.0, 9.0 | 9.0, 7.8 |
| Thresholds 100 times as high (`b79d488`) | 12.1, 11.3 | 9.6, 8.1 | 8.5, 7.7 | 8.4, 7.2 |
| Quick compiler only (chosen for local peers) | 9.7, 9.5 | 7.2, 6.7 | 6.1, 5.7 | 6.1, 5.2 |
| A directives file: optimise only `core`, its collections and parity | 11.6, 11.6 | 8.3, 8.0 | 7.3, 6.8 | 6.6, 7.5 |

**A wrong guess:** high thresholds looked like the safe middle. But code that waits for the optimiser
counts every branch, which gave back most of what was saved.

The quick compiler alone does parity at about 0.9 GB/s against 1.3 to 2.0, and checksums as fast. What it
would cost the leader of 4,000 PCs was not yet measured, and an installed peer lives long enough to repay its
compiler. So only local ones changed at first; [installed ones followed](compilers.md). Without its compilers' share,
the default's fourth job took 5.9 and 5.5, so a local peer costs about what a long-lived one does.

## What did not pay

zstd is a fifth of a warm worker's time, and most of a put's. Its own benchmark, on 30 MB of claims in frames
of 256 KB, seven settings side by side:

| Setting | Ratio | Compress, MB/s | Decompress, MB/s |
|---|---|---|---|
| Level 1 (kept) | 2.74 | 130 | 692 |
| Matches of 7 bytes or more | 2.70 | 147 | 593 |
| That, with a table of 1,024 entries | 2.22 | 157 | 836 |
| That, with 256 | 1.86 | 161 | 1,108 |
| Level -1 | 1.94 | 156 | 910 |

The fastest would save about 0.5 CPU-s a GB, for half as much again on every disk and link.

## What is left

- `bench/risk --gb 2 --peers 4` now takes 12.3 CPU-s a GB in its first job, then 9.7, 8.8 and 8.4.
  About 6 of those are the workers'. Decompression, parsing and the
  shuffle's sorting and packing each have about a quarter of a worker.
- A put holds 11 large chunks in flight, each charged for its plain bytes until its copies are synced.
  Charging less once it is sealed may speed up a put on a fast link. It was not tried.
- Ten thousand files of 0.9 kB cost the peers 41 CPU-seconds to store, 18 of them in the kernel: each is
  three synced files. They were later [packed into shared objects](put-and-get.md#small-files-share-an-object).
