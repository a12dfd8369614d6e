# Parquet timestamps in EST were refused

**Found by** a model, as tester of the fixes to Parquet and other files.

**How it showed.** A column in the zone EST or MST failed the job.

**Cause.** [Zones are now read](parquet_zoned_dates_fall_a_day_early.md), and Java knows those only as short ids.

**Fix.** Short ids are looked up too.

**Test.** `FrameTypesTest`

**Cost.** None.
