# A damaged Parquet page gave NULLs or invented amounts

**Found by** a model, as a tester.

**How it showed.** One wrong bit in a page of booleans or deltas changed the answer, where pyarrow and DuckDB refuse the file.

**Cause.** The library that decodes those pages doesn't ask whether they hold all their values.

**Fix.** `PageLayout` counts the marks of nulls, and walks the values, before the library has the page.

**Test.** `AwkwardParquetTest.aBitThatLeavesAPageMalformedChangesNoValue`.

**Cost.** Those pages are decompressed twice. Damage that leaves a page well formed still can't be told without a checksum.
