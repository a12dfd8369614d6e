# A partitioned output could not be replaced

**Found by** two models, as testers of tables and of SQL.

**How it showed.** The second run of a query with `--partition-by` and `--replace` was refused, since its own folders "aren't part of" an output.

**Cause.** `Outputs.notOutput` took every folder in an output for a stray, but for that of kept files.

**Fix.** A partition's folder is part of the output if jobs wrote all its files. Another job's output or a table is not, even under a name such as `year=2026`. Accepting any folder of jobs' files would have sent those to the trash.

**Test.** `FoldersInFoldersTest.aPartitionedOutputIsReplacedUnlessSomethingElseLiesInIt`.

**Cost.** None.
