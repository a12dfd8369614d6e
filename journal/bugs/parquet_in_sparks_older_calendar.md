# Old dates from Spark were other days

**Found by** a model, as a tester from the outside. Spark's `LEGACY` mode wrote 0001-01-01, and a query gave `0001-12-30 (BC)`, as DuckDB does.

**Cause.** Such files count days in the Julian calendar, and say so only in a note in the footer.

**Fix.** Their readers refuse a date before 15 October 1582, and a time before 1900, and a range that reaches so far skips nothing. Converting was rejected: a time would need the writer's zone and Java's older rules for it.

A type on bytes that can't have it, such as a UUID of 32 bits, threw a bare exception, and is now refused by name.

**Test.** `AwkwardParquetTest.aDayOfSparksOlderCalendarIsNoOtherDay` and `aTypeThatItsBytesCannotHaveIsRefused`. pyarrow wrote those files with Spark's note; no real Spark was run.

**Cost.** Such a column must be saved again, also if its old dates only stand for none.
