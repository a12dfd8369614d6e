# Winning back the engine's cycles

## The problem

[Sorted runs](sorted-runs.md) and [the checks](unsound-pcs.md) made the warm risk job dearer: 50 CPU-seconds of the workers for 8 GB, where 0.1.0 took 36. On real desks the reduces are bound by CPU. No check, no order of ties and no byte of packing was to be given up.

## Method

The versions ran in one JVM with a worker's options, each in its own class loader, and took turns task by task. The figure is the thread's CPU time over the warm rounds. Outputs' checksums, maps' hashes and all sizes were compared, and were equal. There were two sets of claims, both in maps of 22 MB: 0.7 GB for 4 reducers, and 1 GB for 20.

The 32 virtual EPYC cores were at a load of 70 to 110. The same comparison, run twice, differed by up to 9 points, probably because the JIT's choices differ. So a single change's figure is rough, and the smallest were judged by their share of JFR's samples.

## What each change gained

| Change | Measured by itself |
|---|---|
| A sorted bucket is rearranged a column at a time. Gathering seven columns for each block was 15% of a map with large ranges | Maps: 3 to 9% with 4 reducers. With 20, 8% in one run; but this and the next together gave nothing in two others |
| Short groups of ties are packed into words, and sorted together through a window of six | Reduces: 4 and 5% |
| Numbers are spelled as words that one loop joins into rows, with no slot for each field | Reduces: 3 and 3% |
| Splitting digits is three loops, since as one it was too long for the JIT to vectorise | From 3.8% of a reduce's samples to about half of that |
| Getters find a column by its id, and a date's stored bits index the calendar | Maps: 5 and 7% |
| Fewer instructions to read a length and its tail | Reduces: 3 and 6%, though their share of samples didn't move |
| Four lengths, or two tails, in one write | Maps: 2 and 2% |
| A column's short numbers are parsed from one word | From 8.4% of a reduce's samples to 5.2%; the timings were 6% better and 2% worse |
| Batches of 512 KB in place of 2 MB, for up to 64 ranges | Maps: 3, 4 and 6% |

| All together: CPU time, as a share of what it was | Maps | Reduces |
|---|---|---|
| The risk job, 20 reducers, two runs | 0.87, 0.90 | 0.89, 0.94 |
| The risk job, 4 reducers | 0.84 | 0.93 |
| `BrokerJoin` | 0.87 | 0.88 |
| `WordCount` | 0.95 | 0.96 |
| `SortLines` | 0.91 | 1.01 |

**That is a tenth, where 0.1.0's cost needs 28%.** The maps have won back most of what they lost, and the reduces about a quarter.

| Share of the risk job's samples | Before | After |
|---|---|---|
| Reading the output back | 5.9% | 3.9% |
| Input tables, and the cutter's checksums | 1.6% | 1.7% |
| The shuffle's hashes, and the pass that checks order and finds groups | 2.9% | 3.1% |

**So the checks still miss their aim of 5%.**

## What failed

None of these was landed.

| Trial | Result |
|---|---|
| Radix sorting 33 or 22 bits in place of 44, now that ties are cheaper | 33: from level to 6% worse. 22: 6% worse in reduces of 20 |
| Batches of 8,192 rows in the merge | 5% worse, then 4% better |
| Branches in place of `Math.min` where a column's range is found | 3% worse |
| `Output` spelling a number with one check of room, no recursion and no branch on the sign | 8% worse, then 1% better |
| Parsing a whole column in vector code if it has no sign, prefix or ninth digit | Nothing: few of the output's columns qualify |

The wrong guess was that ties cost mostly mispredicted branches, so that a sort with none would be several times quicker. It went from 10% of a reduce to 8%. With both threads of a core busy, time seems to follow the count of instructions: the other thread fills a stall. Where ties are rare the new pass only adds instructions, so a sample of the keys chooses between it and the old one.

## What is left

Of a reduce, decoding is 25%, the sort 17%, formatting the output 10%, turning it into tables 13% and reading it back 8%. Of a map, encoding is about 22%, the way into and out of the buckets 15%, the job's getters and setters 15% and the sort 10%. The large steps left change an interface: output that goes straight to columns, and a map that takes a column at a time. Neither was built.

## In detail

### The engine alone

One peer's share (a twelfth) of the 8 GB risk job with 24 reducers, on two threads: decrypting and decoding the input, the shuffle, and writing the output. No network and no syncing. Three runs on a shared 32-core AMD EPYC virtual machine with a load of 100 to 200.

| CPU-seconds per GB | Map | Reduce |
|---|---|---|
| Fresh JVM | 5.1 to 6.6 | 3.4 to 3.8 |
| Warm | 1.9 to 3.0 | 1.9 to 2.5 |

The shuffle takes 15.8 bytes a row; its [format](../docs/formats/shuffle.md) says how. To repeat this, run `org.deskfarm.examples.EngineBenchmark` on the test class path of `examples`, with a worker's JVM options: first `prepare FOLDER RiskJob 8 24`, then `time FOLDER 12 5`.

### Reading text

One core of a busy, shared AMD EPYC (Zen 4) virtual machine, Temurin 25, on an 88 MB claims file in
memory. This is the reader of text; rows that are stored as [tables](../docs/formats/tables.md) need no splitting.
Splitting rows and reading four numbers, two dates and a text from each runs at 850 to 940
MB/s warm, with no allocation per row; with every core busy it fell to about 550. The first pass in
a fresh JVM takes about 0.2 s. FastCSV 4.4.0 does the same work at about 170 MB/s.

To repeat it, run `org.deskfarm.engine.input.scan.ReadBenchmark FILE` from the engine's test classes.
