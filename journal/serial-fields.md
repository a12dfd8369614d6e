# Ids and times in the shuffle

## Problem

A byte of the shuffle makes three hops: two to be stored and one to be gathered. On the Fleet, whose network runs on the cores, that is over half of a job's CPU.
So a byte saved in each row is worth about 50 ns, where a whole map takes 140 ns a row.

## The roofline

The entropy of a risk record, worked out from the generator, for 200 GB and maps of one chunk:

| Field | Policy, sorted | Year | Claim | Date | Transaction | Paid | Reserve | All |
|---|---|---|---|---|---|---|---|---|
| Bits | 17.1 | 3.3 | 28.3 | 9.7 | 28.6 | 18.1 | 17.4 | 15.3 bytes |

[Packed columns](shuffle-encoding.md) took 16.0, of which about 0.25 are pieces' headers. So an entropy coder could gain 3% at most, and none was built.
But that table treats the transaction's id as random within its range, and it isn't. Ids rise through a file, so a map of 183,000 rows has only 17.5 bits of them.
Sorting by key hides that, and the more chunks a map has from all over the history, the wider the range looks: 39 bits at 60 TB.

## Options

| Option | Verdict |
|---|---|
| A common divisor for each block | Not built. It finds the generator's stride in a map of one file, and nothing in a map of two, or in ids that simply count up |
| Turn ids into row numbers as they are emitted | Not built. Ties would sort by code and not by value, so their order would depend on the map |
| **A table of each split's stretch of values, in each piece** | Chosen. The sort is untouched, and a block whose values aren't in the table does without it |

A field is followed if it doesn't fall in the map's first 256 records, so other fields cost nothing. Each block checks that its order hasn't already made the values cheap.

## Results

One thread, warm, on a busy machine. Sizes are exact. Times are the least of 20 rounds, or of 4 in the last row, and are within the noise of each other.

| Ids of | Chunks a map; ranges kept of all | Bytes a row: before, after | ns for each input row |
|---|---|---|---|
| 200 GB | 1; 400 of 400 | 16.00, **14.64** | 151, 124 |
| 200 GB | 2; 200 of 400 | 15.81, **14.50** | 91, 83 |
| 60 TB | 64; 4,700 of 9,400 | 17.29, **15.62** | 110, 116 |

The first row's gain is all from the generator's stride: ids that count up by one would have been as cheap before. The other rows would gain with such ids too.
The office model had taken 15.6 bytes for 60 TB, so it had been a tenth too kind, and its constant stays.

## The map's own cycles

The map is 1.15 CPU s/GB, of the 24 that the Fleet's machines spent. Its profile is flat: the largest entries are the JVM's copying and cipher stubs (5%), unpacking the input's bits (4%) and dealing
rows into buckets (3%). It was left alone.
