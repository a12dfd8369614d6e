# Parquet out, written by the peers

**Problem.** Parquet came out only as one file, through the user's PC. A lake wants folders by year and line.

## Who encodes it

| Option | For | Against |
|---|---|---|
| DuckDB's `COPY`, in a second database. Not built | No format code of ours | It writes only to a path, so plain rows would lie on a desktop's disk. It also pulls its rows, where a task pushes them, so they would be spooled first |
| The library that reads Parquet for us | Already here | The version that we have has no writer |
| parquet-java. Not tried | The reference | Its file writer comes with Hadoop's classes |
| **Our own writer, in memory** | Row groups become sealed chunks as they are made, cut as a put would cut them | 500 lines, for flat columns only. A stored answer has no others |

It writes plain and dictionary pages, with zstd, checksums and the ranges of whole numbers, decimals, dates and times.
`StoredAnswersIT` has DuckDB and our own reader read back every type.

## Who writes a partition

| Option | For | Against |
|---|---|---|
| Each task writes the partitions that it happens to have. Not built | No shuffle | Tasks times partitions files, and a buffer for each at once |
| Shuffle by the partition's hash. Not built | One file each, and no sort | One task gets all of a large year |
| **Sort by the partition's columns** | It is the `ORDER BY` that there was. A task has one file open, and a large partition is shared out | A sort, even if the rows came in order |

The partition's columns are in no file, as Spark and DuckDB have it. So their types are guessed from the folders' names, and only types whose spelling comes back exactly are allowed.
The text `NULL` has its first letter escaped, since readers take it for NULL.

A task with no rows writes a file of no rows, which is published only if no task had any. So an empty answer is still a table.
