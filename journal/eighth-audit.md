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

| Promise | Checked by |
|---|---|
| An acknowledged put reads back; names, trash, snapshots, rights and quotas are linearizable; backups are of one moment | The older checker, which is not in this repository |
| Each record counts once, output appears whole, and no fault fails a job | The same, and the random maps above |
| A finished map doesn't run again while a copy is left | The same, and `reruns` |
| Statements are serial and whole for every reader; erased rows stay erased; stored simulations | `bank` and its kin |

| Commit | What ran | Peers | Seed | Calls | Faults | Alarms |
|---|---|---|---|---|---|---|
| 3186a9ba | The older checker | 7 | 41 | 1,437 | 29 | 0 |
| A merge of drafts | The same, twice | 9 | 42 | 2,208 | 31 in the second | 2, then 0 |
| 52680ddd | `reruns`, `last-copies`, `damage`, `churn`, `exodus` | 9 | 5 | 760 | 100 | 0 |
| 52680ddd | `bank-recovery` | 14 | 6 | 294 | 3 | 1 |
| 71f2c979 | The same, corrected | 14 | 6 | 202 | 3 | 0 |
| 3fc49312 | `bank`, `bank-churn` | 7 | 7 | 786 | 56 | 0 |
| 3fc49312 | The older checker | 7 | 43 | 788 | 28 | 1 |
| 3fc49312 | The same, corrected | 7 | 44 | 994 | 15 | 0 |
| 3fc49312, with homes judged by their finished tasks again | The same | 7 | 45 | 789 | 14 | 0 |

Three alarms were the checkers', and one is undecided:

- Its model let a folder's owner replace a file inside a subfolder that is closed to her. 0.5.0 refuses that too.
- `bank-recovery` expected an erasure to be clear without `--discard-unnamed`, which the manual asks for. With seven peers it can't be run at all, since no keeper is left.
- Twice a job had failed, and a purge had erased the cause before the checker saw it. The second had ended during a recovery, which ends every job, and the checker now allows that. The first run had a recovery too, but its record wasn't kept.

## The switch from 0.5.0

[The earlier trial](seventh-audit.md#the-switch-from-050) was repeated with the package of 3fc49312, and with 100 MB of Parquet and wide CSV files that 0.5.0 had stored. All 29 checks held.
