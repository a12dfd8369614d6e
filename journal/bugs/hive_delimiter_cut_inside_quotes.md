# A file with Hive's delimiter was cut inside its quotes

**Found by** a model, as tester of input files.

**How it showed.** A sound file failed a job, but only in small chunks.

**Cause.** Readers found `\x01` with no option, but the cutter didn't open a quote after it.

**Fix.** Both use `RecordScanner.mayPrecedeField`. A file whose `sep=` line names any other delimiter gets one map.

**Test.** `DisguisedFilesTest.aFileWithHivesDelimiterIsCutBetweenRows`, and `SameRowsTest.aFileThatNamesAnUnusualDelimiterIsNotCutInItsQuotes`.

**Cost.** A file that was already cut so is still refused, and must be put again.
