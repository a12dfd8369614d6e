# A Spark stream's uncommitted files were counted

**Found by** a model, as tester.

**How it showed.** A batch that was run again counted twice.

**Cause.** `_spark_metadata` was litter.

**Fix.** It refuses its folder, as Delta's log does.

**Test.** `StrayFilesIT.filesThatASparkStreamNeverCommittedAreNotRead`.

**Cost.** A stream that was never restarted is refused too.
