# A table couldn't load Parquet

**Found by** a model, as a tester.

**How it showed.** The refusal said to "leave off /claims".

**Cause.** Every file was staged with the table's types, which a put refuses for Parquet.

**Fix.** Parquet is staged as it is, and `FileFit` takes a column only if the cast can't change a value. See [loading tables](../loading-tables.md).

**Test.** `TableLoadingIT.parquetLoadsUnlessAValueMightChange`.

**Cost.** A `DOUBLE` for a `DECIMAL`, or a `TIMESTAMP` for a `DATE`, is refused even if all its values would fit.
