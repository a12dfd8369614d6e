# The sum under a single column was added up

**Found by** a model, as tester of tables. So were a row `Average`, and a total in Parquet.

**Cause.** Files of one column were not searched.

**Fix.** They are, for sums beyond doubt. The other two stay data: `Average` is a well-formed record, and that Parquet file was made from rows that `--allow totals` had declared data.

**Test.** `HeadersAndTotalsIT`. `PlantedRowsTest` keeps 1, 2, 3, 4, 5, 15 readable.

**Cost.** A put adds up files of one column too.
