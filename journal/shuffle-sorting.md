# Sorting and merging the shuffle

A gigabyte of claims is about 8.4 million rows. A map has 190,000 of them, and a reducer of the 8 GB job merges 364 pieces.

## Measuring on a busy machine

The machine had a load of 15 to 55 on 32 virtual cores, and no hardware counters. The same warm map took from 5.2 to 7.4 CPU-s/GB within one run. So close comparisons are in **units**: `perf` samples of the phase, over the samples that the maps spent decompressing their input. That work is fixed, and is slowed by the same neighbours. One unit was 1.1 to 1.7 CPU-s/GB. Differences under a tenth are still noise.

## The map

Keys are sorted by radix on only the bits in which they differ, packed into one word with the row's position. Text joins in seven bytes at a time, so there is one sort for every key.

The first profile showed a cost that had nothing to do with sorting. The collector's thread had 10.8% of the samples, the kernel's zeroing of new pages 7.5%, and copying and clearing 3.6%: each map grew a 10 MB array by doubling, and dropped it. Maps now pass their arrays on (`6e23209`), and the collector left the profile. The same commit gives each partition its own pages of rows; its gain was not measured apart.

## The reduce: merge or sort again?

| Design | Cold, units | Warm, units |
|---|---|---|
| A tree of losers that caches each piece's first field (`dcfbced`) | 3.97 | 2.34 |
| Take a narrow range of keys from every piece, and radix sort it | 2.84 | 1.97 |

Medians of three, for the whole reduce with the job's own work and its output. The tree makes eight or nine dependent comparisons for each row. The batches touch a heap once a block, reuse the map's sort, and need no more memory for a larger partition or a hot key. They stayed.

A batch starts from whole blocks, and how many hardly matters:

| Rows taken as whole blocks | 256 | 1,024 | 2,048 | 8,192 |
|---|---|---|---|---|
| Warm reduce, units | 1.62 | 1.54 | 1.52 | 1.81 |

**A wrong guess:** the risk job's key was expected to fit in one word within a batch. With scattered policy numbers it is a few bits over, so each claim's rows tied and were compared one by one, which was 3.5% of all samples. Now a tie is only looked into if its remaining cells differ.

The job sorts by claim alone, and picks the latest transaction as it reads. Sorting by date and id too would have put some 40 more bits in the key.

## Combiners

A Java combiner folds two records, rather than reducing a sorted group. That lets the map fold in a hash table as records arrive, and sort only distinct keys. Streaming's combiners are programs that expect sorted input, so they get a sort before and after.

## Where it stands

The aim was 4 CPU-s/GB for map and reduce together. Warm, at a load of about 20, they took 5.9 to 7.0; a quiet machine has not been measured. The profile is flat: zstd has 20%, reading numbers and dates 11%, and no method of the shuffle more than 3%, apart from emitting, which is inlined into the job's map (9% together).

At 0.5 GB and a load of 45, warm CPU-s/GB for map and reduce were 6.5 and 4.8 for the join, 10 and 11 for a sort of whole rows, and 19 and 7.6 for a word count of the claims files. Those have a great many distinct words, and the combiner's table led its profile with 18%.
