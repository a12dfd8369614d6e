# A column with no name threw a bare exception

**Found by** a model, as tester of other systems' reported bugs.

**How it showed.** R's row names failed `--csv` with IllegalArgumentException.

**Cause.** The library opens columns by name.

**Fix.** See [what the Parquet library is shown](../parquet-guards.md). The library gets a footer of our own, with the one column, under a plain name, and only the row groups that have rows.

**Test.** `AwkwardParquetTest.aColumnWithNoNameIsReadByItsPlace`

**Cost.** None.
