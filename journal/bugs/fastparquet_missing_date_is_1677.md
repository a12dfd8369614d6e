# fastparquet's missing dates were read as 1677

**Found by** a model, as tester of clients and connectors.

**How it showed.** With `has_nulls=False`, `NaT` arrived as `1677-09-21 00:12:43.145224192`. A duration arrived as a time of day.

**Cause.** fastparquet writes `NaT` as the least 64-bit number, and marks durations only in pandas's note.

**Fix.** That number is a null in a timestamp of any unit, and as INT96. Its durations are refused by name, as other writers' are.

**Test.** `PandasParquetTest.aMissingTimeIsEmptyWhereThereMayBeNoNulls` and `aDurationIsNoTimeOfDay`.

**Cost.** None.
