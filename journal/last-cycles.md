# Idle slots, lost vectors, and the judge's second unpacking

## The problem

Beside 0.5.0, a warm job on Open was only 5% cheaper, a cold one 11%, and a put 1.6 to 1.7 times as fast. The targets were half the CPU, and twice as fast.
That no ordinary job had become slower was unproved. **The CPU target is missed by far.**

## Cheaper jobs that were no shorter

The nine ordinary jobs and two scripts ran side by side on a 32-core EPYC, with four peers each, in turn with 0.5.0. Most used less CPU, and hardly any ended sooner.
In the two undisturbed rounds, a warm grep took 0.8 to 1.0 s against 0.6 to 0.8, and the risk job in Python 2.35 against 1.9 to 2.1. Earlier comparisons had looked only at CPU seconds, which hid that.

A trace of twelve maps on four peers showed one peer idle after its first map, while two ran four each. [A lease](leases.md) could hold four times its peer's share of the pending maps, so that a successor has time to deal.
Whoever finished first took that much, and began two maps for each slot, which can't be taken back. Now nobody gets more than an even share of all the unbegun maps. In mid-job that limit is above what peers hold, so it changes only the start of a short job and the end of any.

| Share of the maps' time in which slots computed; five warm jobs on four peers of a loaded machine | 0.5.0 | Before | After |
|---|---|---|---|
| Grep | 80 to 92% | 53 to 68% | 70 to 91% |
| Means | 82 to 88% | 47 to 66% | 67 to 86% |

The rest is whole waves: with cheaper maps, some are made twice as large so as to last 0.3 s.

## The rows

Two builds took turns task by task in one JVM with a worker's options, on a loaded Xeon. Maps had the Fleet's own data.

| Change | By itself |
|---|---|
| The search for a column's largest value gets vectors. It shared a loop with the search for the smallest, and lost them once that was inlined with a constant | 0.75 ns a value to about 0.15, with AVX-512. It was 4% of a real worker |
| A batch is first tested against the known extremes, in one pass that gets vectors with AVX2 too | About 0.1 ns a value, where two searches take 1.6 with AVX2 |
| Differences, and the check of dates, are written with one index | Not timed apart |
| All of those: a map to 400 ranges; to 24; a reduce of 7,000 pieces; of 124 | 0.95; 0.975; 0.975; 1.03, where repeats differ by about 0.03 |

**Nothing else in a worker has over 3%.** These are ns a row on that machine. [The prototype](who-sorts.md) needs 0.4 to 0.5 of that, with each field's code chosen by hand.

| A map of 22 MB to 400 ranges | ns | A reduce of 7,000 pieces | ns |
|---|---|---|---|
| Opening the split | 22 | Opening pieces | 23 |
| Reading and decoding input | 33 | Decoding | 29 |
| Hashing, routing and dealing | 31 | Dealing | 28 |
| Sorting | 26 | Sorting, with ties in order | 38 |
| Unpacking, hashing and encoding | 45 | The cursor and its checks | 15 |
| Sealing and writing | 16 | The job's own code; output | 14; 24 |
| The rest | 19 | The rest | 5 |
| **All** | **192** | **All** | **176** |

| Looked at, and not built | Why |
|---|---|
| A stored verdict for generated claims | Opening takes 8.7% of a map with none, and 7.3% with one. That is under 1% of the Fleet's job, and helps no user's data |
| Leaving ties unordered for a job with a combiner | 13 ns of a reduce. But 0.5.0 promised that order to every job |
| One pass for a strip's classes and codes | About 2% of a map, by counting instructions |
| Waking the network thread once a frame, by `SO_RCVLOWAT` | On the real Fleet, waiting and waking are a tenth of that thread, and 4% of a peer |
| Writing runs past the page cache, to spare fresh pages | Any holder may be read within seconds, and then from its disk. Finding and zeroing pages is 7% of a peer's samples there, and holders' copies are about a third of it |
| A quicker product for parity | It is 7% of a small cluster's peers, but comes after the commit. A peer's quick compiler has no vectors |
| Fewer connections in a cold job | A warm job opens few only because it finds the last job's. Handshakes are 3% of a cold Fleet's CPU |

## The put

The judge unpacked each column of free text a second time, and weighed every value: an eighth of the client. [The earlier entry](quick-put.md) had proposed a summary that needs no context, and that is now built.
While a sealer reads a chunk back, it counts the values that are plainly prose, and copies the others. The judge adds the count, and weighs only those. It declines the count while a column's texts are still few, or while order could matter.

Figures are samples of one put of 2 GB, over those of zstd's compressing, which nothing here changed. They leave out the compilers.

| | The client |
|---|---|
| Before | 7.37 |
| Prose is counted by the sealer; dates are checked by vector code; a column of ids is known by its shape | 6.68 |
| And only a file's last table is judged as text, not each chunk's; the digest uses AES-128 on pieces of 64 kB | 6.57 |

| Also tried | Result |
|---|---|
| zstd with longer matches, a smaller table, or level -1 | 2% quicker at most on notes, and up to a quarter larger |
| Copying every field and row at the longest one's length, so that no branch is mispredicted | 1.6% of sealing. Dropped |
| A worker's thresholds for the optimising compiler, again | 20.8, 16.6 and 15.6 s for 6 GB, against 15.7, 16.0 and 14.8 |
| Huge pages, with the start-up cache's profiles replayed | 14.6, 17.5 and 14.6. Two earlier trials had also leant that way, so the pages were kept. Any gain is within the noise |

## Beside 0.5.0 and Spark

Each pair ran in turn, three times, on a 32-core EPYC, and every answer was checked.

| `bench/open`: 8 GB, 12 peers, 24 cores; at 43073358 | 0.5.0 | Now |
|---|---|---|
| Cold, s | 5.6, 5.2, 4.8 | 5.4, 5.3, 4.8 |
| Cold, CPU s/GB | 14.7, 13.1, 12.4 | 13.7, 13.6, 12.4 |
| Warm, s; each the median of three jobs | 3.4, 3.2, 3.1 | 3.1, 3.2, 3.0 |
| Warm, CPU s/GB | 9.4, 8.6, 8.5 | 8.8, 8.9, 8.2 |
| MB across the trunk: cold; warm | 601; 601 | 891 to 967; 632 to 675 |

**The risk job on one machine is level with 0.5.0.** Its maps compute for a tenth less, and its reduces for no less. That a cold job sends half as much again across the trunk is not traced.
Spark ran once, after our second round, while the host was somewhat disturbed. It took 28.3 s cold, 9.9 warm, and 7.3 warm on Parquet. So we are 5.3 times as fast cold and 2.3 times warm on Parquet, where the targets are 6 and 4.

| `bench/puts`: 6 GB of claims from four cores | 0.5.0 | Now |
|---|---|---|
| Seconds, at dc072d38; the first pair was disturbed | 34.5, 25.3, 26.7 | 17.3, 13.5, 13.7 |
| The client's CPU s | 132, 96, 101 | 65, 50, 51 |
| Seconds on another machine, before the huge pages | 31.6, 28.6, 30.0 | 15.7, 16.0, 14.8 |

**A put is 1.95 times as fast, just short of 2, and 1.98 times as cheap,** where 1.8 was asked. `describe` printed the same.

The other jobs ran side by side, each on three peers with 0.03 to 0.5 GB, at dc072d38. A figure is the mean of three warm jobs, in seconds. The host disturbed the first pair, and a little the second run of 0.5.0.

| | 0.5.0 | Now | First jobs, medians |
|---|---|---|---|
| Grep | 2.2, 1.7, 1.6 | 1.8, 1.4, 1.4 | 2.9; 2.9 |
| Words | 3.5, 2.6, 2.4 | 2.8, 2.1, 2.4 | 5.0; 4.9 |
| Index | 5.5, 4.2, 4.0 | 3.7, 3.0, 3.3 | 7.3; 5.1 |
| Sort | 3.3, 2.4, 2.3 | 2.6, 1.8, 2.2 | 4.8; 4.5 |
| Statistics | 2.1, 1.5, 1.6 | 1.8, 1.3, 1.6 | 4.2; 4.6 |
| Join | 3.5, 2.5, 2.6 | 3.0, 2.1, 2.6 | 6.2; 5.4 |
| Sessions | 2.0, 1.6, 1.5 | 1.9, 1.5, 1.5 | 3.9; 4.2 |
| Means | 4.3, 3.4, 3.2 | 3.4, 2.3, 2.7 | 6.3; 5.5 |
| Ranks | 6.4, 5.3, 4.5 | 5.9, 4.1, 4.6 | 9.3; 8.1 |
| Word count in Python | 6.5, 5.2, 5.0 | 5.8, 4.2, 4.9 | 7.4; 6.6 |
| Risk job in Python | Cut off by our time limit, 2.0, 1.9 | 2.8, 1.8, 2.0 | 2.5 and 2.9; 2.6 |

No warm job is slower beyond its spread. Two first jobs have medians about a tenth longer, which is within theirs too. In the last, undisturbed pair, eight first jobs of eleven were 4 to 17% longer, and in the pair before it all were shorter.

## What is left between us and the floor

A warm job on Open costs about 8.8 CPU s/GB, and the floor with TLS is 3.3 times less than 0.5.0. On a small loaded cluster, workers had about three fifths of the cost and peers the rest.

- **Rows** cost about twice the prototype's, in a dozen stages of 15 to 45 ns. Each is scalar code that suits any record. Only code made for each job's fields would halve them.
- **Compiling** is still a tenth of a worker in its third to seventh jobs, and a quarter in its first, with as much again lost to code that is not yet compiled. That needs compiled code in the JDK's cache.
- **Peers** spend two fifths in the network's threads, for three sends of each shuffled byte under TLS, and a third in holders, attempts and gathering.
