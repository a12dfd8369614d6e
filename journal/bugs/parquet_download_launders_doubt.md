# A download as Parquet hid a doubt

**Found by** a model, as tester of tables. `get --table x.parquet` wrote amounts beside a dash as strings. Put again, the file had no doubt, and `max` went by the alphabet.

**Cause.** `ParquetDownload` didn't look at the columns' doubts.

**Fix.** It refuses a doubtful column, as `--output` does, and names the option that settles it.

**Test.** `TableEdgesIT.aDoubtfulColumnIsNotWrittenToParquetAsText`.

**Cost.** Release 0.4.0 wrote numbers beside `NA` as text. Such files now need `--null` or `--types`. A download as CSV is as before.
