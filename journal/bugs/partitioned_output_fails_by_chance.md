# Chance set how many partitions a task could write

**Found by** a model, as tester. Shown on real processes.

**How it showed.** A query of a few thousand partitions failed for writing "over 16,383 files", and did so again under the same leader.

**Cause.** The test took an attempt's first id for a multiple of 16,384. It is any number.

**Fix.** It counts the task's own chunks.

**Test.** `ParquetPartTest`.

**Cost.** None.
