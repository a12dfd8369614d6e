# `--skip-prefix` was ignored on Parquet

**Found by** a model, as tester of the clients.

**How it showed.** A row named Total was counted: 1100 for 550.

**Cause.** The Parquet reader took only the options for numbers and dates.

**Fix.** With that option the first column is read ahead, and a row that it would leave out is a refusal. Files without such a row are read, so CSV files with footers can still share a job with Parquet.

**Test.** `TablesIT.anOptionThatNoParquetFileTakesIsRefused`

**Cost.** The first column is decoded once more.

**On the way.** `--skip-rows` still does nothing on Parquet: it counts title rows above a header, and Parquet has neither.
