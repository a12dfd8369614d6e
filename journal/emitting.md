# Emitting in batches, and small things that didn't pay

Figures are CPU-seconds a GB, measured [in turn](tables.md#measuring) on a loaded machine.

## The problem

A word count was by far the slowest job for its size. Each word looked up the combiner's table, and so
waited for a slot, then a row, then the row's text: three cache misses, one after another, with a branch on
each. In the risk job, each record ran four short loops to be hashed and moved.

## The design

Up to 256 records wait in the sink's first rows. They are hashed a field at a time, and moved together.
Before a batch is folded, three loops with no branches read the slots, rows and texts that it will need, so
the misses overlap. Java has no prefetch instruction; plain loads do the same.

| Map | One at a time | In batches (`7b16ad1`) |
|---|---|---|
| Word count, a million words by Zipf's law | 48.1 | 26.7 |
| Join | 3.16 | 2.91 |
| Sort | 9.68 | 9.72 |

The price is that a combiner's exception no longer names a line of input, since the fold comes later.

The first version's profile showed arrays growing in every map: a released sink made
itself a new small array, and a second release offered that to the next map in place of the large one.

## What didn't pay

| Tried | Before | After |
|---|---|---|
| Counting the next radix digit while scattering this one: risk job, map + reduce | 1.96 + 1.62 | 1.99 + 1.65 |
| Checking dates a column at a time, and comparing numeric keys without branches | 1.96 + 1.62 | 1.93 + 1.60 |
| Comparing short texts as two overlapping words: word count's map | 26.7 | 26.4 |
| Searching a piece's block from its front, and writing eight digits at a time: reduce of 350 pieces, side by side | 1.42, 1.52 | 1.43, 1.50 |

The first three were dropped. The last (`6ba3861`) stayed on the strength of the profile, in which writing
digits fell from about 4% of a worker to under 2%; its total was within the noise.

`-XX:InlineSmallCode=2500` in place of 600 changed nothing warm.

## The sort

Over half of a sort is zstd: its input and its shuffle are decompressed, and its shuffle and its output
compressed. zstd's own benchmark on sorted lines of words, in frames of 64 KB, with literals compressed:

| Level | Ratio | Compress, MB/s |
|---|---|---|
| 1 (kept) | 1.88 | 150 |
| -4 | 1.80 | 192 |
| -16 | 1.63 | 242 |

On claims, level -4 gave 142 MB/s for 130. Every byte more is synced three times, so the level stayed.

## Sorting once

Leaving pieces unsorted would save a map's sort, 8% of a worker. But the leading key would lose its small
differences, about 12 of a record's 126 bits, and reduces would sort outside the cache. We judged that a loss
and did not build it.
