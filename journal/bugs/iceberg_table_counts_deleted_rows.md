# An Iceberg table's deleted rows were counted

**Found by** a model, as a tester.

**How it showed.** Its folder was refused for a JSON file's quotes, but its `data` folder or a pattern read every version's files.

**Cause.** Only hidden logs were known.

**Fix.** A folder is a table too if its `metadata` has a file named as Iceberg names its versions. Jobs, queries and a table's `sync` all refuse it.

**Test.** `AwkwardFilesIT.anIcebergTableIsReadOnlyFileByFile`.
