# A file with an empty row group failed once it was cut

**Found by** a model, as tester of input files.

**How it showed.** The job failed with "points outside its row groups".

**Cause.** The empty group's offset is 0, so the library gave it to the first split, which lacks its bytes.

**Fix.** See [what the Parquet library is shown](../parquet-guards.md). The library gets a footer of our own, with the one column, under a plain name, and only the row groups that have rows.

**Test.** `AwkwardFilesIT.anEmptyRowGroupIsPassedOverInAFileOfSeveralChunks`

**Cost.** None.
