# The readers, tables and storms of 0.6.0, from the outside

A model that had written none of 0.6.0 read its changes to the readers, the scheduler and repair, and tried them on local clusters. All of it ran on six cores that other work shared.
[The audit before](seventh-audit.md) lists what tables, drivers and simulations promise.

## What was found

| Fault | Found by | Cure |
|---|---|---|
| **A Parquet file with one damaged byte in its footer was read as having no rows.** The library takes a footer that breaks off for a whole one | 12,000 files with one byte changed, against pyarrow and DuckDB. In 62 of them a damaged footer gave an answer that neither did; the six that we opened had no rows | The row groups must lie inside the file, and have all the rows that it states |
| **After `admin restore`, `table erasures` said that nothing remained,** while the backup that the cluster came from had the rows | Erasing in a restored cluster | A restore notes its folder, and those that the old cluster knew |

We had expected faults in the new decoder of pages, and found only that it took a null mark above 1 for a value. Sound files had been compared with other readers many times, and damaged footers never.

These stay:

- A damaged page that has no checksum can give wrong values. 1,462 files gave the same wrong values as pyarrow, and 24 gave values where pyarrow and DuckDB both refused, before the check of null marks.
- An owner whose quota is full can't erase. An administrator can, and is charged for the rewritten parts.
- A recovery from tags knows of no backup until the next one runs. If a PC was off during the last erasure, its stale tags can hold the table back until `--incomplete`, which gave the right rows.

## What held

| Check | Result |
|---|---|
| 104 Parquet files of 22 columns from pyarrow, DuckDB and Polars, with random encodings, page versions, codecs and patterns of nulls | Three queries and a script on each gave the right rows |
| The flat columns of Apache's `parquet-testing` | Each that DuckDB reads gave its rows, or a refusal that names the cause |
| 77 ways of saving a CSV file, for one of 10 rows and one of 3,000 | The same rows, types and refusals as 0.5.0 |
| Hundreds of small files in one table, with different formats, encodings, options and columns; then a declared table of them, with dead rows | The right rows |
| 45 files of free text, most with a total, a header or a bad value planted | As 0.5.0, but two whose column turns into amounts such as `EUR 9.50` now can't be sorted |
| `CREATE`, `INSERT`, two `MERGE`s of 2 million rows, `sync`, erasure, compaction and look-ups on 3 to 4.8 million rows, while 12 peers were killed or paused 28 times, the leader among them | As DuckDB after every step, and the erasure became clear |
| Erasure after `snapshot restore`, of the table and of its folder, and with two PCs off | No row came back, and the PCs were listed until they returned |
| Maps that emit each record twice under random keys, on 20 or 22 peers through storms and crashes, with up to 24 maps and 102 reduces run again | Each record came twice, from one attempt |

## The record

RECORD
