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
