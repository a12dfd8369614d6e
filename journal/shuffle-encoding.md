# Shuffle encoding: packed columns

## Problem

Every shuffle byte is synced three times, and half of them cross the link between floors. The encoding has to be small, and cheap, without the engine knowing what a claim is.

## What it did to the API

A job declares typed fields (`groupBy().longField()`) in place of key and value objects. That is what lets the engine hold records in a flat `long[]`, sort on bits and pack columns, with no serializer to write and nothing allocated for a record.

## Options

Both were built. 2 GB of generated claims, 24 reducers, seven numbers a record, side by side on two cores each; six warm rounds. The machine (32 virtual AMD EPYC cores) had a load of about 30, so the times are high and rough. The sizes are exact.

| Encoding | Bytes a row | Map CPU-s/GB | Reduce CPU-s/GB |
|---|---|---|---|
| Sorted rows of zigzag varints, zstd level 1 (`dcfbced`) | 20.07 | 5.0 to 7.1 | 2.5 to 3.1 |
| Bit-packed columns, no compressor | 15.19 | 3.8 to 5.1 | 1.6 to 2.0 |

Columns won on both counts. At 8 GB they take 15.82 bytes a row, because ids are wider. With 400 reducers at 0.5 GB they take 14.96, so small pieces are no trouble. The generator scatters policy numbers over ten digits; denser ids would pack better.

Text still goes through zstd, with its lengths packed as a column. A sort of whole claim rows shuffles 43.5 bytes for a row of about 120.

## Details

- **Amounts have a heavy tail,** so one width for a block wastes bits on most values. Each code can carry its own length instead. The writer works out both sizes in the pass that makes the codes.
- **Choosing a transform.** The first version tried all four on 24 values of every block: 15.99 bytes a row. Trying them on a whole block, once in 32 blocks, is less work and gave 15.82.
- **Bits move through a `long[]`,** with one bulk copy to bytes, and no branch on whether a word is full.

## Not tried

Dictionaries for repeated text, common divisors, and leaving pieces unsorted. Sorting is what makes the leading key's differences small, and it lets a reducer stream a partition of any size.
