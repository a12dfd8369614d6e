# A zone's name meant something else to Java

**Found by** a model, as tester.

**How it showed.** R's 2024-01-01 in `CST` or `GMT-2` was read as 2023-12-31.

**Cause.** [An earlier fix](parquet_zone_est_is_refused.md) let in all of Java's short ids. R keeps UTC for those, and reads `GMT-2` with the other sign.

**Fix.** Only names from the zone database, and offsets, are read. That is what Arrow allows.

**Test.** `FrameTypesTest.aNameThatOnlyJavaKnowsIsRefused`

**Cost.** A column in such a zone is refused, as pandas refuses it.
