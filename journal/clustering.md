# Using a table's clustering

**Problem.** A clustered table cost a sort, and gave little back. A look-up read every chunk, a join or a `MERGE` with a large other side shuffled the whole table, and the risk job shuffled 176 MB where raw files gave 224.

Unless it says otherwise, each figure is for 2 GB of claims on four peers of a busy machine. Bytes repeat to 1%. CPU seconds vary by a fifth.

## Look-ups

Each part notes the first hash of each chunk, which costs the seats 8 bytes a chunk. That leaves one chunk in every layer, and each night adds a layer. So each chunk also carries a Bloom filter of its keys, in the form that `put --index` writes.
A look-up of one policy reads 22 MB of 2,017. The erasure's search still goes by whole parts.

## Joins

| Option | Verdict |
|---|---|
| A task for each range of hashes, which fetches that range of every layer | Chunks lie anywhere, so the whole table would cross the network, and each task would read a chunk of every night's corrections |
| A filter of the other side's keys for each part, like a vector | Good for a `MERGE`. Useless for claims and their policies, where every row matches |
| One filter, broadcast in many windows | Every PC would fetch all of it: 2 GB for 500 million keys |
| **Store the other side in hash order, and give each split the slices that it overlaps** | To the fragment it is a broadcast, so every kind of join that allows one works unchanged |

Only the last was built.

A sparse layer would need all the other side for a few rows. So parts are told apart by **density**, and those whose slices would outweigh them twice are joined in the old way.
If the other side's unmatched rows count, as for a `MERGE`'s inserts, the slices only drop the table's rows that can't match.

| Shuffled, MB; tasks' seconds | Raw files | Clustered |
|---|--:|--:|
| Claims with their 831,000 policies | 211; 17.3 | 28; 7.2 |
| The same, as a left join of a third of the claims | 91; 9.2 | 28; 5.9 |
| Two joins in a row | 172; 15.6 | 38; 7.6 |
| Sum and count by policy, with no new code | 27; 6.6 | 8; 3.5 |
| Median and distinct count by policy, likewise | 290; 22.1 | 110; 15.7 |

One run each. The 28 MB are the policies alone.

**What went wrong:** the first draft forgot the clustering where it united the dense and the sparse rows. A fresh table hid that. After one `UPDATE`, a second join shuffled everything.

**Not built:** groupings that need all of a key's rows in one task. A key may straddle two chunks, or have rows in any layer. Setting those apart takes a second scan and a hash of every row, which we expect to cost more than the shuffle that is left.

## The risk job

**A wrong guess:** we expected its combiner to fold a claim's five transactions by itself, once they lay together. It never ran. A combiner with fields of its own served only kept state, since on raw files it would widen every record and fold none.

| | Shuffled, MB | CPU s |
|---|--:|--:|
| Raw files | 224 | 12.8 to 15.1 |
| Clustered | 176 | Not measured |
| The combiner runs in maps of clustered input | 60.0 | 10.7, 10.9 |
| A key's rows are in the order of the next column | 59.5 | 9.7, 10.7 |
| A run of equal keys takes one search and one hash, in a batch that fits the cache | 59.6 | 9.5, 10.1 |

The last two are within the noise here. In a profile, folding fell from 38% of the workers' time to 26%, over half of which is the job's own code.
The order should matter at full size, where the busiest policy fills many maps and its claims would otherwise not meet. It wasn't tried there without.

On the Load bed, with its capped disks and ports but 200 GB, since 400 wouldn't fit beside its table:

| Three runs each, with one digest | Seconds | Shuffled, GB |
|---|---|--:|
| Raw files | 37.5, 36.0, 41.0 | 24.0 |
| A fresh clustered table | 18.6, 18.2, 19.2 | 6.7 |

That is **2.0 times** as fast, which is the target. Making the table took 4 min 28 s, without the caps. An aged table wasn't run there.

Reducing in the maps would leave almost no shuffle. It isn't built: the engine would have to prove that a job's group follows from the key, parts would no longer be a reducer's, and most policies have a row in some later layer anyway.

The sort that makes the table costs 60 to 80 CPU s for each GB, with no step over a quarter of it. That is ten risk runs.

## Thirty nights

`bench/changes --nights 30 --size 1GB --peers 3 --times 7`, once, on four cores of a busy machine. Each night merges corrections to 0.1% of the rows, and compacts 1%. It erases nothing: at this size one key would rewrite a thirtieth of the table.

A night's commits wrote **1.15%** of the table on average, and 1.99% on the night that the busiest policy was compacted. The target is 2%. That counts parts and vectors, not shuffles or intermediates. The table ended 4.8% larger.

| Medians of seven, in turn: seconds; CPU s | Raw files | Fresh table | After 30 nights |
|---|--:|--:|--:|
| Sum by line of business | 0.22; 0.78 | 0.24; 0.83 | 0.39; 1.23 |
| Risk job | 1.45; 5.07 | 1.11; 3.84 | 1.41; 4.74 |
| Its shuffle, MB | 110 | 29 | 44 |
| Look-up of a busy policy | 1.04; 3.74 | 0.13; 0.25 | 0.17; 0.54 |

**The scan misses its target of 10% slower: it takes 48% more CPU, and the risk job 23%.** The vectors aren't the cause. With 3% of the rows deleted and no new parts, nine pairs gave 1.27 CPU s against 1.25.
We suspect the price of opening each of the 60 or more small parts that the nights leave, which would fade in a larger table. That isn't shown: no larger one was aged.

The shuffle grew by half for 3% of the rows. By reading, a layer of corrections made the combiner pause, and the pause ran on into compacted chunks. It no longer pauses on clustered input. The nights weren't run again.

### Why an aged table was slow

It wasn't the opening of small parts, but their first rows. A file's first 256 kB were stored as text, and its reader spelled out the next 256 too, to be sure of the file's kind and its head. That was half of a night's part.
Now the first frame ends after 65 rows, and `Head.isSettledBy` tells the reader when nothing that follows could change its view. Any small file gains: see [direct queries](direct-queries.md#what-stands-in-the-way).

Each row is one ageing on four cores of a busy machine, with medians of 11 or 15 runs in turn. The first is the run above, whose peers had three slots and not one.

| After 30 nights, over a fresh table | Scan: seconds | Its CPU | Risk job: seconds | Its CPU |
|---|--:|--:|--:|--:|
| 1 GB, before | +63% | +48% | +27% | +23% |
| With the short first frame, and the combiner that doesn't pause | +14% | +18% | +19% | +11% |
| And dead rows found by bisection; twice, on the same table | +12%, +5% | +15%, +21% | | |
| The same at 3 GB | +23% | +17% | +14% | +13% |

**It still misses 10%, and a larger table doesn't cure that,** as we had guessed it would. The bisection shows no gain here; its loop had 2% of the profile.
In that profile, 4% more rows are decoded since they are dead, 3% goes on the column of line ends, which tells a dead line's row where notes have line breaks, 4% on opening more splits, and 4% on tables that are spelled out as text, probably where a slice ends.
Vectors of row numbers would save the line ends, but are a new format. A larger `--share` would leave fewer dead rows, and write more. At 3 GB a night wrote 1.15% on average, and 1.99% at most.
