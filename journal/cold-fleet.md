# Why a cold Fleet takes twice as long

## The problem

On the Fleet a cold job took 42.4 s and a warm one 20.2, and an earlier draft's cold job had been a sixth slower than 0.5.0's. Nobody had traced either. The target was 20 s.
**It is missed:** a later Fleet took 33.8 s cold and 19.2 to 22.4 warm.

## Where the extra time goes

From that run's samples of every machine, and from async-profiler on the ten peers of one machine. The profiler makes the quick compiler about twice as dear, so its row is halved.

| CPU s, all machines | Cold | Warm |
|---|---|---|
| Workers | 2,000 | 990 |
| Peers | 2,650 | 990 |
| All else, mostly the kernel and the tunnels | 1,430 | 860 |

| Of the peers' extra 1,660 s, roughly | s | Cured |
|---|---|---|
| The quick compiler | 200 | No |
| Handshakes; of that, the JDK's arithmetic for P-256 | 165; 60 | The arithmetic |
| Scrubbing | 130 | Yes |
| Finding and zeroing the page cache's first pages | 160 | No. A virtual machine pays more for that than a PC |
| Code that is still interpreted; and beats, polls and small writes, for twice as long | The rest | No |

**A wrong guess:** that each of 1,000 workers runs nine maps. Only 198 peers ran tasks, since ten share a machine's two cores. So a worker runs 46 maps and two reduces, and its start is a small part of its extra 5 s.
We dropped our plans for a cheaper starter, for libraries that are unpacked ahead, and for starting workers before their tasks. By their profiles they would save 0.4 s a worker together, or 0.4 s of the job.

**The scrubber** began 30 s after a peer's start, which was in the middle of the job. It gives way to a peer's own tasks and transfers, but seven peers in ten had none, and read their whole store.

Two things were seen and not cured:

- **A cold job makes more traffic.** It opened 13,900 connections against 1,450, and 9.8 GB crossed the trunk against 1.3. We suspect that writers leave depots which are slow only because every peer is cold.
- **400 reduces on 197 workers are three waves.** For the cold job's last 4 s, most cores were idle.

## Peers

| Change | By itself |
|---|---|
| Conscrypt checks signatures from the first handshake, and no longer from the 32nd | In a start's profile, the JDK's tables and multiplications took 280 ms. Loading Conscrypt takes 60, which a working peer paid later anyway |
| The first scrub waits five minutes | Not timed again. It moves the reading for a peer that stays, and saves it for one that doesn't |
| The peer's start-up cache is trained through the real entry point, and a peer no longer loads the commands' classes | Classes from outside the cache, in a start and a job: 388 to 275 |

An earlier profile had put signatures at [under a tenth of a handshake](sharing-cores.md), which is why the switch came so late. It can't have held the tables, which the first signature builds.

Eight installed peers on four shared cores, with 1.6 GB, started again for each run, and the builds in turn. The workers had the third row of the table below.

| CPU ms for each | Before | After |
|---|---|---|
| A peer's start, to 3 s after all had joined | 1,714, 1,741, 1,768 | 1,850, 1,426, 1,548 |
| A peer's first job | 1,309, 1,061, 894 | 884, 941, 885 |
| Its worker | 2,780, 2,435, 2,339 | 2,082, 2,069, 2,215 |

Some starts made parity too. Less inlining, and later compiling, were tried for peers once more, and were within the noise.

## Workers

Real tasks of the risk job were recorded, and played to new workers. Figures are medians of four, in CPU ms, on a shared Sapphire Rapids.
A map has 22 MB and 400 ranges, and a reduce 9,000 pieces. Warm, they take about 50 and 1,150.

| | 33 maps | Of that: tasks, C2, C1 | The first reduce | 33 more maps |
|---|---|---|---|---|
| As it was | 4,380 | 2,767, 836, 490 | 2,635 | 1,995 |
| **C1 sooner, and with no inlining** | 4,050 | 2,431, 838, 520 | 2,360 | 1,935 |
| That, and C2 inlining only up to 60 bytes and 400 of code | 4,000 | 2,434, 763, 522 | 2,160 | 1,850 |
| That third one, and four loop optimisations off | 3,945 | 2,453, 689, 519 | 2,135 | 1,915 |

**Half of a new worker's task time was in the interpreter,** spread over thousands of methods that run for each piece or table. Compiling those sooner had been tried, and had only moved the cost into C1.
It pays once C1 doesn't inline, since each small method is then compiled once and not again in every caller.

**The third row was landed, and undone.** Warm jobs that work row by row were 7% slower with it. And beside 0.5.0 a grep was a quarter slower, which the recorded tasks didn't show:
the regular expression's inner method was no longer inlined, we think for the size of its compiled code. The old limit of 600 lost it too, in this build, so it is now 1,000, with 150 bytes of bytecode. That costs the risk job about 2%.

| Also tried, on nine maps, against 2,295 | | Verdict |
|---|---|---|
| Replaying this very job's profiles from the start-up cache | 2,435 | Tasks fall by 300, but C2 takes 430 more |
| That, going straight to C2 | A quarter worse | |
| No unrolling, vectors or removal of range checks | 2,110 | 28% slower once warm |
| C1 alone; C2 alone | Level; 4,535 | Twice as slow warm; no gain |
| A nursery of 16 MB | 2,220 | Within the noise |

C2 spends about 9 ms on each of some 70 loops, however short. No option changes that without slowing the loop. What would is compiled code in the JDK's cache.

## The Fleet again

One cold run, on other machines, of 107a5ead. That has the peers' changes and the third row above, and much other work besides, so the gain can't be shared out.

| | Before: cold; the best warm | After |
|---|---|---|
| Seconds | 42.4; 20.2 | 33.8; 19.2 |
| Workers, CPU s | 2,000; 990 | 1,710; 895 |
| Peers | 2,650; 990 | 1,890; 820 |
| Connections | 13,900; 1,450 | 10,500; 1,430 |
| GB across the trunk | 9.8; 1.3 | 3.3; 0.7 |

## Warm workers

The aim was half of 0.5.0's CPU, by a structural cut. **None was found.** Of a map, the largest parts are encoding (17%), sorting (14%), reading and decoding the input (17%), dealing (9%), and sealing and writing (8%).
Of a reduce: sorting and gathering 23%, decoding 15%, dealing 16%, opening pieces 11% and output 11%. The input already goes from its packed columns to the job's, with no text or objects between.

| Tried | Result |
|---|---|
| A reduce sorts its buckets packed, as a map does, and unpacks 256 rows at a time | 5% worse. Ties then miss the sorter's pass over the first value. It was a dozen lines, and was not kept |
| Constant columns aren't packed; a bucket's keys are read in place; no search for a lone splitter; one set-up of the key that pieces' keys come from | Together 2% of a wide reduce, which is at the edge of the noise. Maps level. Kept |
| Partition fields are hashed once, not twice, and short texts without a branch | Maps of a word count and of sessions, 3 to 4%; of an index, level. Kept |

A map's fixed cost in its worker is about 5.5 ms on that busy machine, in parts of 0.1 to 0.8. Generated claims add 3.5, since they have no stored verdict and each map judges a header; files that were put don't.

## The put

Its profile is as flat as [before](quick-put.md). The one outlier was the judge's test for words such as N/A, which hashed 19 letters of every note: 0.55 of 16 CPU s/GB. It now counts them a word at a time.
A worker's compiler options and huge pages gave 41.0 CPU s for 42.1, and no shorter a wait, in one run each. The judge's pass over free text is still a tenth of the client, and is what stands between 1.7 times 0.5.0 and 2.

## Beside 0.5.0

Both ran in turn on a 32-core EPYC, three times each. `bench/open` had 4 GB, so each of its twelve workers has only 15 maps a job and is never quite warm.

| `bench/open`, at 572ed953 | 0.5.0 | Now |
|---|---|---|
| Cold, s | 4.4, 3.7, 4.2 | 3.8, 3.5, 3.6 |
| Cold, CPU s/GB | 21.3, 18.2, 20.3 | 19.3, 17.6, 18.0 |
| Warm, s | 2.4, 2.1, 2.1 | 2.1, 2.0, 2.0 |
| Warm, CPU s/GB | 12.2, 10.4, 11.0 | 10.4, 10.0, 10.7 |
| The put, s | 12.6, 11.7, 13.5 | 8.4, 7.2, 8.0 |

The jobs of `bench/ordinary` and two of `bench/streaming` ran side by side, on three or four peers each, with 0.06 to 0.4 GB. These are median CPU seconds of a cluster's third job.
The first comparison found the grep's loss. The second has its cure, but its machine was disturbed: single runs differ by up to a half.

| 0.5.0; ours | At 77bb632c | At 7d47125a |
|---|---|---|
| Grep | 4.0; 5.3 | 5.3; 3.5 |
| Words | 11.9; 13.7 | 13.8; 12.0 |
| Index | 12.6; 11.9 | 16.1; 12.5 |
| Sort | 8.0; 8.2 | 9.7; 7.8 |
| Statistics | 4.2; 4.4 | 3.8; 4.1 |
| Join | 7.7; 8.4 | 9.8; 7.2 |
| Sessions | 3.6; 4.0 | 3.9; 3.9 |
| Means | 12.3; 10.9 | 15.8; 11.2 |
| Ranks | 20.0; 19.4 | 24.4; 19.7 |
| Word count in Python | 1.6; 2.0 | 2.3; 1.8 |
| Risk job in Python | 1.6; 1.5 | 2.3; 2.0 |

So that none is slower is not proved. Statistics was dearer both times, by less than the spread of its runs.
