# A wide Parquet file ran out of memory

**Found by** a model, as tester.

**How it showed.** 3,000 columns in 8.6 MB needed over 1 GB.

**Cause.** Each column had a reader of its own in the library, with threads and queues, and nothing bounded their sum.

**Fix.** [Pages are decoded one at a time, within a budget](../parquet-memory.md).

**Test.** `TablesIT.aWideParquetFileIsReadWithinTheTasksMemory`

**Cost.** Pages that don't fit together are decoded more than once.
