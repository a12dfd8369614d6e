# Feeding stored tables to DuckDB

## The problem

A trial of SQL spent 43% of its tasks' time on feeding, and Parquet through the jobs' row accessors cost more than Spark.
A stored chunk already has its numbers parsed and its texts in columns, so the floor is to unseal, unpack and copy: a few nanoseconds a value.

## The design

`TableFeed` has one slow way that is always right: each field's text goes through `TypedValue`, with which the put judged the types. A stored column takes a short cut only where its numbers say all that its text would.
Only the headers that differ from the table's travel with a query, so 3,650 daily files add nothing to a task's order.

## Measured

`FeedBenchmark`, on 3 million rows of TPC-H's `lineitem`, into DuckDB's `count(*)`. Cells are the thread's CPU nanoseconds a row, as the range of the last four of six passes.
The machine had a load of 50 on 32 cores, and the versions were not alternated, so a fifth is noise.

| Stored CSV | Three numbers and a date | Three keys | Two flags | Two coded texts | One long text |
|---|---|---|---|---|---|
| First version | 33-42 | 17-20 | 35-44 | 41-48 | 72-90 |
| Bulk copies, quotes taken off in place, texts packed with no branch, zstd's contexts kept | 26-37 | 13-18 | 28-38 | 25-29 | 56-60 |

| Parquet with snappy, stored as one split | | | | | |
|---|---|---|---|---|---|
| First version | 249-289 | 231-323 | 172-199 | 221-246 | 287-306 |
| The same changes, and decoded once | 84-95 | 70-74 | 78-86 | 65-99 | 111-133 |
| And only the frames that are asked for | 63-82 | 54-66 | 47-58 | 45-60 | 97-155 |

The four small changes were not timed apart. **A wrong guess:** that Parquet's cost was its decoder. Half of it was the store's own zstd, on all sixteen columns, twice.
`SeekableSection` ends that for jobs too. It can't take a skipped frame's length from its header, which no seal covers until the frame is read, so it skips only where the writer makes full frames.

Jobs decode Parquet a second time against bad memory. A query doesn't, since the same values then lie unchecked in DuckDB's tables for far longer.

The risk query's seven columns take about 52 ns a row. For 2 GB that is 0.9 of the 35 CPU seconds that the whole query took on three local peers, where the Java job took 10. So work on the feed stopped here.
Still to be had: a quarter of that spells the policy's number, and a tenth opens each split. Parquet spends a seventh in zstd over snappy.
