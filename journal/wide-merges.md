# Reducing thousands of small pieces

## The problem

[The reduce was tuned](reduce-cycles.md) on 180 pieces. On 100 machines a range has 9,000, of 460 rows each, and its reduces took several times as long for a row.
The merge holds a strip of every piece: 24 MB of decoded rows, which are sorted and read in no order, and 72 MB of frames, which the collector copies into fresh memory.

## Options

One range of 4.1 million made-up claim rows, twelve times in a JVM with a worker's options. Figures are the process's CPU in ns a row, the median of the last nine tasks, one for each run.
The machine had a load of 55 on 32 cores. Every output had the same digest.

| 9,000 pieces | ns a row | |
|---|---|---|
| Before | 275, 280, 299, 311 | |
| Each batch is first dealt into lots that fit the cache (`7ca385c9`) | 309; with the heap touched beforehand, 212 against 231 | Dropped |
| That, and frames are passed on from task to task | 227, 241, 246 | The frames are kept |
| That, and the next pieces are touched ahead | 217, 222, 231 | Dropped |
| Batches four times as large, with the heap touched | 207 against 207 | Dropped |
| **A sample sort: each piece is decoded whole, into the map's packed buckets** | **152, 152** | Chosen |
| The same, with four times the batch | 144, 161 | |

**A wrong guess:** that the sort's misses were the cost. With those gone, dealing the batch and keeping the rest of the pool cost nearly as much. Only moving fewer bytes helped:
a packed row is 24 bytes, and is written once and read once.

| Pieces | Merge | Sample sort |
|---|---|---|
| 180 | 106 | 149 |
| 500 | 110 to 145 | 130 |
| 1,000 | 142 to 169 | 125 |

So it is used from 1,000 pieces on, for records without text, if the range fits in memory. If a bucket outgrows that, the merge starts afresh.

## What is left

A range of 406 MB in 4,000 pieces doesn't fit. It takes 171 ns a row with the spare frames, and took 188. Dealing its batches gave 170.
A worker's first task costs about 650 ns a row, half of it in the compilers. The warm profile is flat: no method has over 7%.
