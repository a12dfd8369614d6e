# The loading PC's processor

## The problem

A client spent 13 CPU seconds on each gigabyte of claims. The target is 8, and that N PCs load 0.8 N times as fast. **Neither is met.**
All runs here were on a shared server at a load of 30 to 150, where the unchanged code took 18 to 19 for each of 2 GB, and 13 for each of 6 GB.

## Where it goes

| Part of a sync of 2 GB | Share |
|---|---|
| The JIT compilers, counting three unnamed threads as theirs | 25% |
| Making tables, with zstd | 22% |
| Reading them back, against bad memory | 15% |
| Reading the file twice, and cutting it | 9% |
| Judging types and totals | 8% |
| The collector | 7% |
| SHA-256, for resuming | 6% |
| Sending | 4% |

The second reading, which had looked wasteful, is 2%. For 10,000 small files, the compilers had over half.

## Tried

CPU seconds, with the JVM told of four processors. Each figure is one run.

| Change | 2 GB | 10,000 files |
|---|---|---|
| None | 37.6, 36.4 | 26.5 |
| Less inlining: `InlineSmallCode=500`, `FreqInlineSize=150` | 30.6 | 18.7 |
| **That, and large buffers made in the old generation** | 27.9, 30.3 | |
| Still less inlining, with those buffers | 29.5 | |
| Optimising later, with those buffers for the 2 GB | 32.8 | 20.0 |
| Optimising later, and less inlining | 33.9 | 20.2 |
| Those buffers, and a young generation of 32 MB | 41.5 | |
| Those buffers, and no replacement of running loops | 38.4 | |
| The quick compiler alone | | 15.7 |

The buffers took the collector's share from 7% to 1%; their gain in seconds is within the noise. These trials counted 2 MB as large, and the launcher counts 6 MB.
A sync's commits also hand their buffers on, which was not timed by itself.

**The gain is in warming up, and fades.** For 6 GB, in turn: 78.7, 77.8 and 79.2 without the options, and 75.6, 63.0 and 79.3 with them. The wait fell from 22 s to 17 to 20.

## Several PCs

`bench/loading` gave each loader two cores, and all three peers two more. 5.2 GB took 33.9 s from one, 24.5 s from two and 17.7 s from four: 0.69 N and 0.48 N.
Their CPU seconds were 61, 82 and 99 in all. So each process costs about 13 to warm up, and a gigabyte then about 9.4, which still misses the target.
A load of hours would hide the warm-up, but none was run, nor any on separate machines.

## What is left

[A later round](quick-put.md) took these up.

No method has over 6%. Untried: a keyed hash in place of SHA-256, taking row ends from the splitter instead of scanning twice, and a start-up cache that has been trained on a large put.
