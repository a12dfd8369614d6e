# A Delta table was read with its replaced rows

**Found by** a model, as tester.

**How it showed.** Every data file in the folder was read, also those that the table's log had removed.

**Cause.** `_delta_log` was left out as a hidden name.

**Fix.** A folder with Delta's or Hudi's log is refused, for jobs and `get --table`. Naming its files still works. Iceberg's metadata is not hidden, and its Avro files were already refused.

**Test.** `AwkwardFilesIT.aFileThatATablesLogHasRemovedIsNotRead`

**Cost.** A table that has only ever been appended to is refused too.
