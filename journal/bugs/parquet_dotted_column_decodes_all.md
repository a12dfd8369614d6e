# A dotted column name decoded every column

**Found by** a model, as tester of the clients.

**How it showed.** Asking for `paid.total` of 2,001 columns ran out of memory.

**Cause.** The library takes a dot for a path, so for such names all columns were opened.

**Fix.** See [what the Parquet library is shown](../parquet-guards.md). The library gets a footer of our own, with the one column, under a plain name, and only the row groups that have rows.

**Test.** `AwkwardParquetTest.aDottedColumnCostsNoMoreThanAnother`

**Cost.** None.
