# Periods and durations arrived as bare numbers

**Found by** a model, as tester of other systems' reported bugs.

**How it showed.** The year 2023 was 53, and 30 days was 2592000 in one file and 2592000000000000 in the next.

**Cause.** Both are plain integers to Parquet. What they mean is only in Arrow's schema.

**Fix.** Such a column is refused by name if it is asked for, as are Polars' 128-bit integers.

**Test.** `AwkwardParquetTest.aPeriodIsNoBareNumberAndEqualDurationsAreEqual`

**Cost.** A job that relied on the bare number must have the column saved as a number.
