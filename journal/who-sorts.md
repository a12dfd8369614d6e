# Who sorts: the maps, or only the reduces?

## The problem

A row of the risk job cost the workers 413 ns. A throw-away program ran the same job in 107, or 139 with ties in order, and its maps didn't sort: they dealt rows to their ranges, and the reduces sorted once.
It had no text, spills, busy keys or tasks, and each field's code was chosen by hand. The question was how much of its lead comes from not sorting, and what that costs other jobs.

## Measuring

Two or more builds of the engine were loaded into one JVM with a worker's options, and took turns task by task. Figures are the CPU time of the task's thread and the collector, in ns for each row of input, as medians of warm rounds.
The machine was a shared Ice Lake at a load of 20 to 80, so compare only within a line. Ratios repeat to about 4%. Every pair of builds gave the same digest of lines.

## The shuffle that only deals

It was built whole, in the commit "Try a shuffle whose maps only deal, and whose reduces sort". Pieces kept the order of the input, in the same column codec, which then stores a rising id by its gaps.
A reduce dealt them into buckets by sampled splitters and sorted each. Whenever its memory filled it spilled a sorted run, and merged those. It passed the seeded tests of random layouts, busy keys, tiny memories and flipped bits.

| Job and shape | Map: sorts; deals | Reduce: sorts; deals | Bits a row: sorts; deals |
|---|---|---|---|
| Risk job, maps of 22 MB to 400 ranges | 288; 240 | | 117.2; 118.9 |
| Risk job, 7,000 pieces of 470 rows | | 1; 1.04 | 108.7; 113.0 |
| Risk job, maps of 66 MB to 24 ranges | 266; 224 | | 109.3; 118.5 |
| Risk job, a few large pieces | 306; 281 | 172; 225 | 103.6; 111.9 |
| Risk job, one map of 790 MB | 325; 228 | 304; 325 | 102.4; 118.7 |
| Risk job, a range that outgrows the memory | 422; 289 | 186; 403 | 96.4; 110.3 |
| A date and an amount | 115; 77 | 61; 77 | 16.6; 27.3 |
| An id and an amount | 118; 114 | 117; 134 | 26.3; 39.3 |
| Index of words | 5,319; 2,999 | 2,833; 4,575 | 257; 388 |
| Sort of lines | 791; 553 | 699; 856 | 122; 112 |
| Sessions, by a text key | 534; 428 | 308; 604 | 55; 81 |

**The maps still sort.** Dealing wins about a tenth of the workers' time where pieces are tiny and a reduce must deal them into buckets anyway. Everywhere else it moves work to the reduces, and adds bytes:

- On the Fleet, the peers and the kernel take twice as much of the cores as the workers, mostly for bytes. So each 1% of bytes undoes 1 to 2% of the workers' time.
- A real night has large maps, which wait for disks, and ranges that outgrow the memory. It would get a sixth more bytes, and reduces twice as slow. A merge of sorted pieces never spills.
- Rows with no rising field have nothing to spend their order on, and grow by half.

Scripts and kept state were not timed on it. Scripts' records are texts like those above, and a kept base is one large sorted piece, which it would have had to sort again.

**A wrong guess:** that the prototype's lead was its not sorting. On this machine its map took 77 ns with 512 ranges, and ours 218. Not sorting accounts for 28 of the 141.
The rest is spread evenly: about 32 in reading the input, 28 in holding rows of any shape, 24 in a codec that fits itself to each piece, and 8 in sealing.
A second path that coded rows before dealing them, only for small maps of numbers with a rising id, might have saved the Fleet's workers a further fifth. It would do nothing for a night, and was not built.

## What was done instead

Each line is by itself, against the build before it.

| Change | Where it shows | Time |
|---|---|---|
| Length classes are trusted for 4,096 values, and not checked for each piece | Map to 400 ranges | 0.94 |
| Two radix passes, where the last sort's keys were spread evenly | The same | 0.99 |
| 64 buckets for each split, in place of 256, and so a batch of 512 KB | The same | 0.93 |
| One sort for all the sections of a bucket | The same | 1.00; less code runs for each piece |
| Serial numbers by a multiplication, and followed by their extremes | The same; maps to 24 ranges | 0.97; 0.98 |
| All of those | Map to 400 ranges; to 1,600 | 0.85; 0.81 |
| Large sections are cut into slices of keys that fit the cache | Maps of the index; sort; ranks; join | 0.70; 0.87; 0.86; 0.90 |
| | One map of 790 MB of claims | 0.82 |
| A small piece is read in one call, and its key derived by the JDK | Reduce of 7,000 pieces | 0.97 |
| Rows of output are measured a column at a time, and a group reads the cursor's columns | That reduce; one of 140 pieces | 0.93; 0.90 |
| A table from a key's top bits to its bucket, in place of walking a piece and the splitters side by side | Reduces of pieces of 118 rows; of 470 | 0.95; 1.00 |
| A first value gets no spare bits after a short key, since the sort reads them | Map of a date and an amount | 0.89 |
| A kept base is written as it comes, where it was sorted in parts, packed and merged; and no batch that is in order is sorted | A fold of 6.6 million rows; the reduce from its base | 0.64; 0.93 |

Slices first made a word count a tenth slower, since a combiner's whole table was dealt at once, in no order. It is now dealt a batch at a time, and a small table gets few slices.

## On real peers

All the changes together, but for reading a piece in one call, which both builds had. They ran in turn, three times each, on a 32-core EPYC machine that ran only these jobs, all at once on separate cores.
The risk job had 4 GB and 8 peers; the script 0.1 GB, and the others 0.2 GB, on 4 peers. Each figure is of one cluster's jobs after its first.

| | Before | After |
|---|---|---|
| Risk job, workers' CPU s | 16.7, 16.9, 15.4 | 15.8, 15.8, 15.4 |
| The same, first job | 34.8, 34.3, 30.8 | 31.6, 34.0, 33.0 |
| With 184 maps and 400 reducers | 19.7, 20.1, 17.8 | 18.2, 19.2, 17.1 |
| Word count in Python, s | 13.3, 13.0, 13.6 | 11.5, 11.8, 11.9 |
| *`bench/ordinary`, all CPU s* | | |
| Index | 16.3, 16.5, 15.4 | 14.7, 14.4, 14.3 |
| Words | 12.7, 12.4, 11.7 | 11.8, 11.5, 11.1 |
| Ranks | 45.5, 47.6, 46.1 | 43.5, 45.9, 41.3 |
| Means | 16.4, 17.2, 16.7 | 15.8, 16.3, 15.6 |
| Sort | 5.7, 6.1, 5.8 | 5.8, 5.4, 5.6 |
| Join | 7.9, 7.6, 6.8 | 7.7, 7.6, 7.4 |
| Statistics | 4.0, 3.8, 3.8 | 4.0, 4.1, 3.7 |
| Sessions | 2.8, 2.6, 2.1 | 2.8, 2.4, 2.1 |
| Grep | 3.6, 3.6, 3.2 | 3.0, 3.5, 3.2 |

**The aim was half of the workers' time, and it is missed.** The risk job gained 5 to 8%, which is within the spread of the runs. Its shuffle grew by under 0.1%.

What stands in the way is that nothing stands out. In a map to 400 ranges, the cipher has 7% and writing the run 5%, and no loop has over 4%. The two compilers still take a sixth of a real worker's third to fifth jobs.
The prototype, with its codes chosen by hand, needs 0.4 to 0.5 of our former time on the same machine. So the aim left a general engine almost no room.

## What didn't pay

| Tried | Result |
|---|---|
| Packing 1,024 rows at a time, and storing each straight at the end of its bucket, with no counting and gathering | 0.97 to 400 ranges, and 1.13 to 24. The stores miss the cache one after another: 23 ns a row, in the prototype too |
| That, touching the buckets' ends first; or staging 64 or 128 words for each bucket | 1.05; 1.01 |
| The JDK's cipher in place of Conscrypt's, for a piece of 6.7 KB | 2.2 µs for 4.4, once compiled. That would save 3% warm, and cost every worker [half a second](cold-aes-gcm.md) |
| 128, 512 or 1,024 buckets in a reduce; twice the batch | 1.02 to 1.11 |
| A merge that decodes several strips of a piece at once | 1.02; with four times the pool, 1.23 |
| Cutting each of a reduce's buckets into four or eight slices before sorting | 1.07 |
| Strips of 256 rows, in place of 32 or 64 | Maps and wide reduces 1.00; a merge 1.22 |
| Length classes only where they save a whole bit | 0.99, for 0.6% more bytes |

## A cold worker

Nine maps and a reduce took a new JVM 4.4 CPU seconds, where a warm one needs 1.3: 1.1 s in the optimising compiler, 0.55 in the quick one, 1.1 in the interpreter and 0.8 in code that was still being profiled. No method had 1% of that.

| Three jobs in a new JVM, means of four | CPU s |
|---|---|
| As it is | 7.2 |
| Never inlining the object codec, which once took the compiler 0.7 s for one method | 7.3 |
| That, and less unrolling and peeling | 7.7 |
| That first one, and inlining six calls deep at most | 8.1 |
| That first one, and replaying profiles of this very job from the start-up cache | 7.1; the first job takes 4.7 |
| That first one, and the quick compiler sooner; the optimising one sooner | 7.2; 7.5 |

Over seven jobs, inlining only methods of up to 120 bytes took 12.9 s for 13.2, and with thresholds three times as high 13.2. What the compiler saves, the slower code loses. So no option was changed.
