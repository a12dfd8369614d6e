# A file with an empty row group was called damaged

**Found by** a model, as tester of input files.

**How it showed.** It also needed a nested column, and a dot in the wanted name.

**Cause.** All columns were opened for that name, and the library looked for the nested one's first page in the empty group.

**Fix.** See [what the Parquet library is shown](../parquet-guards.md). The library gets a footer of our own, with the one column, under a plain name, and only the row groups that have rows.

**Test.** `AwkwardParquetTest.anEmptyRowGroupIsPassedOver`

**Cost.** None.
