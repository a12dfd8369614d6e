# Sorted runs: one sort in the map, one pass in the reduce

## The problem

On tasks of a 60 TB night's shape, a map of version 0.1.0 spilled and merged, and a reduce of 9,000 pieces rewrote nine tenths of its rows first. Every byte of a run is synced three times, and much of it crosses between floors, so its size counts for more than the cycles that make it. Records that tied came in the order of the schedule, so a sum of doubles differed from run to run.

Times below are CPU-seconds for a GB of claims, with the engine alone in a JVM set up as a worker's. The two versions ran side by side on 32 virtual EPYC cores at a load of 60 to 80, so the times are high and gaps under a tenth are noise. Sizes are exact.

## The map

Sorted batches, merged at the end, would sort and encode every record twice, as spilling did. So a map holds its records **unsorted**, packed, in up to 256 buckets of ranges, and sorts each range once. Only a bucket too large for one sort is sorted in parts and merged. What was hard was dealing the records out cheaply:

| Dealing a batch into buckets, and unpacking it | ns a row, from profiles |
|---|---|
| A bucket at a time, each with its own widths (`3f8e628`) | about 115 |
| A column at a time, with one width for the batch (`c3be636`) | about 60 |
| Columns joined into three words by vector loops, and only those moved (`a17322e`) | about 28 |

The wrong guess was that a 2 MB batch stays in the cache. With another thread on the core it doesn't, and the first design fetched each line about eight times.

## The reduce

A reducer used to hold a decoded block of 256 rows and a 64 KiB frame for each piece. Now a block's columns are interleaved in strips of 32 or 64 rows, and all decoded rows share one pool. Dealing rows into key buckets was considered, and not built: it needs splitters, and a second method for text and for a key that fills its bucket.

| 500 MB of memory | 0.1.0: cold, warm | Now: cold, warm | Written, with the output |
|---|---|---|---|
| 25,000 pieces of 700 rows | 8.6, 6.2 | 6.4, 4.8 | 293 MB, now 40 |
| 200 pieces of 60,000 rows | 3.7, 1.7 | 4.2, 2.4 | 29 MB |

With 200 pieces, strips of 32, 64 and 256 rows took 2.43, 2.35 and 2.63 warm, and their sizes were within 0.1%.

## Bytes

One map of 2.1 GB, with the ids of a 384 GB history and 400 reducers:

| | Bits a row |
|---|---|
| 0.1.0 | 137.3 |
| Bit lengths in a Rice code, and headers for 2,048 rows in place of 256 | 129.1 |
| The partition implies the leading number's low bits, and one field may predict another | 121.1 |

With 20 reducers and 22 MB maps the last two steps were measured apart: 116.0, then 112.8 with implied bits, then 109.9 with predictions.

A hash scatters a piece's keys, so with *P* partitions each gap is log₂ *P* bits longer than in a range of keys. Adding the low bits to the hash of the rest takes that back, and spreads keys as evenly. The price is that a number goes to another part file than it did.

Huffman codes were not built: each piece would need its own tables, and 25,000 of them don't fit in any cache. Writing a rank's unary and low bits as two streams (`3f8e628`) or as one (`a17322e`) cost the same in all: about 23 + 15 ns a row to write and read, against 14 + 21. One stream is less code. Putting each value's own bits straight after its rank was tried too, and not landed: it has the fewest instructions, but each value then waits for the one before, and warm reduces took 2.0 against 1.8. Fractions of a bit in uniform columns would give about 1.5 bits more, and were left.

## What it costs

| | 0.1.0: cold, warm | Now: cold, warm |
|---|---|---|
| Maps of 22 MB | 3.5, 2.0 | 4.3, 2.4 |
| Their reduces, of 96 pieces | 1.9, 1.4 | 2.7, 2.2 |
| One map of 2.1 GB, cold | 5.2 | 5.3; 4.4 if it keeps one band of two |

So small tasks cost more CPU than they did. Of the reduce's extra 85 ns a row, about 30 order the ties, 30 read the output back, and 20 are the length code and the checks. The aims of 110 and 140 cycles a row are far off. The profile is flat. Its largest parts are the job's getters and setters, a quarter of a map, and turning output into text and then into columns, a quarter of a reduce. Both need an interface that works a column at a time, which has not been built.

## At full size

On three real peers, with a cap of 512 MB and 7.5 GB of claims:

- One map of all of it, and one reducer, took 68 s. The output had the same SHA-256 as the risk job's in 27 ranges.
- Four maps that emitted each row four times gave one unsplit partition the records of 30 GB: 256 million, in 3.4 GB. That took 120 s, and gave four exact copies of the same answer.

## Exact sums

A combiner folds whatever records happen to share a map, so no order can make its rounding repeatable. A `SumField` holds a few doubles whose sum is exact (Shewchuk's expansions), usually one or two. An accumulator wide enough for every exponent would take over 260 bytes for each key.

## In detail

### Memory

The engine has half of a task's cap.

- **A map** deals its records into up to 256 buckets of ranges, bit-packed and unsorted. When those fill seven eighths of its memory (half, with a combiner), or at its end, it sorts each range and writes its runs. Under a 1 GB cap, that is about 18 million of the risk job's rows.
- **A reduce** holds one frame and about 4 kB for each piece. It decodes the next narrow range of keys from all of them, radix sorts that batch, and hands it to the job. If the pieces need more, it first merges as few as it must into spills. Two pieces are always merged at once, so memory must hold a few copies of the largest record.
