# Infinite dates became the year 5881580

**Found by** a model, as tester of the reports of known faults.

**How it showed.** DuckDB's `infinity` in a Parquet file reached a script as a date in the year 5881580.

**Cause.** DuckDB writes it as the largest number of the type, and that was spelled like any other.

**Fix.** Those numbers are spelled `infinity` and `-infinity`, as in DuckDB's CSV, and `Row` refuses them. In nanoseconds the largest is a real time in 2262, which pandas uses, so it stays one.

**Test.** `AwkwardParquetTest.anInfiniteDateIsInNoYear`. DuckDB reads its file as infinite too.

**Cost.** None.
