# Zoned timestamps fell on the day before

**Found by** a model, as tester of other systems' reported bugs.

**How it showed.** Midnight in Berlin on 1 January gave 31 December, and so the wrong loss year.

**Cause.** Instants were spelled in UTC. Parquet's own types have no zone; pandas and R note it in the footer, which was not read.

**Fix.** `FrameTypes` reads Arrow's schema, or else pandas' own note, and an instant is spelled in that zone, with its offset.

**Test.** `AwkwardParquetTest.midnightInAZoneIsOnItsOwnDay`. `FrameTypesTest` has pandas' own note.

**Cost.** A script gets the same instants in another spelling. Two small libraries were added, for Arrow's schema.

**On the way.** A file that notes no zone still gives UTC: nothing in it says otherwise.
