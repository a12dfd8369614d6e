# A zoned INT96 timestamp fell on the day before

**Found by** a model, as tester of clients and connectors.

**How it showed.** Midnight of 1 January in Berlin arrived as `2023-12-31 23:00:00`.

**Cause.** Only 64-bit timestamps asked for the zone that the writer had noted.

**Fix.** INT96 is spelled in that zone too, and with no offset if none is noted.

**Test.** `PandasParquetTest.sparksKindOfTimestampIsInTheNotedZone`.

**Cost.** None.
