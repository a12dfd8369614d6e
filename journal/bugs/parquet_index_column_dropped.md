# An evenly spaced index was missing from a Parquet file's rows

**Found by** a model, as tester of clients and connectors.

**How it showed.** After `set_index("loss_year")`, `get --table` had no such column if the years were consecutive.

**Cause.** pandas then stores only the start, end and step, in its note.

**Fix.** A named range is a last column, which is worked out from the row's number. As in pandas, it is ignored if its length isn't the file's.

**Test.** `PandasParquetTest.anIndexThatIsKeptOnlyInTheNoteIsAColumn` and the test after it.

**Cost.** Under `--csv` a script gets one more field from such files.

**On the way.** A refusal would have been less code, but `get --table` has no option that could settle it.
