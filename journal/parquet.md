# Parquet as an input

## The problem

Warehouses export Parquet, and jobs refused it, so an analyst had to convert it with pandas first.

## The library

Hardwood is one jar of 0.7 MB, and reads through an interface of two methods. parquet-java is 13 jars, and its reader wants Hadoop's
classes. Hardwood finds columns by name, and takes a dot for a path, as in R's `Policy.Id`. It would also give a struct's `id` for the file's own.
For such names we open every column, and pick by number.

## Rows, not text

The first plan was to spell each split as CSV, for the existing reader. That needs the columns in advance, and a Java job may name one at any row:
it would have read a column that was left out as empty. So formats stand behind `RowInput`, and a column is opened when it is first asked for.
Whole numbers, decimals, doubles and dates go straight through. Everything else is spelled and parsed as CSV is, so the two can't disagree.

## Splits

| Option | Why or why not |
|---|---|
| One map for each file | Landed first (`1572f2f`). It still serves pipes, whose footer comes too late |
| Cut at fixed sizes, and give a map the row groups whose middles it has | The leader would need each footer to know which chunks to send |
| Repeat the footer in each chunk, as a CSV header is | A footer grows with its file, so the copies grow with the square |
| **Cut between row groups, and treat each run of them as one long record** | The rule that a record belongs to the chunk of its first byte does the rest. A manifest gains one number, where the footer's chunks begin |

The risk job gives the same digest of its output from CSV, from DuckDB's file and from pyarrow's. [It is about three times slower](#beside-csv)
than from the store's own tables. DuckDB's file of many small row groups cost 9 s of task time, and pyarrow's of three large ones 4 s; we did not find out why.

## In detail

### Beside CSV

The warm risk job on 1 GB of claims, with three local peers of two slots, in three runs on a shared 32-core machine:

| Input | Maps | Seconds |
|---|---|---|
| CSV | 43 or 44 | 0.6 to 0.9 |
| One file from DuckDB, of 407 MB | 24 | 1.9 to 2.2 |
| One from pyarrow, in three row groups | 3 | 2.2 to 3.5 |
| Its first 1,000 rows as Parquet | 1 | 0.07 to 0.08 |

So keep what is read every night as CSV.

## Beside CSV

On 1 GB of claims the warm risk job took 0.6 to 0.9 s from CSV, and 1.9 to 3.5 s from Parquet
(three runs, three local peers, a shared 32-core machine). That leaves out the [second decoding](../docs/bad-memory.md), which checks the first.

## How values are spelled

| In the file | A script gets, and `Row` reads as |
|---|---|
| Null, and pandas's `NaT` | An empty value |
| An index that pandas has named | A column, the last if it is evenly spaced |
| Integers, decimals and floats | `-12`, `12.50`, `0.1`. `NaN` is passed to a script, and refused by `Row` |
| Dates, times and timestamps | `2024-05-31`, `13:45:00`, `2024-05-31 13:45:00.25`; an instant is in the zone that pandas or R noted, or else UTC, with its offset: `+02:00`. DuckDB's `infinity` is passed to a script, and refused by `Row` |
| Booleans, UUIDs, strings and bytes | `true`, the usual hex, and as they are |
| A zone that is neither an offset nor in the zone database, such as `CST` or `GMT-2`; lists, maps, structs, intervals, durations, periods and 128-bit integers | Refused by the column's name, if it is asked for |

## Rarer cases

One map reads the whole of a file that release 0.1.0 stored.
