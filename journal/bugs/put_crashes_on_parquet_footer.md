# A damaged Parquet footer crashed a put

**Found by** a model, as tester of the store.

**How it showed.** A footer that stated a text of 2 GB ended `put` with OutOfMemoryError.

**Cause.** The library allocates whatever length is stated, and only exceptions were taken for malformed input.

**Fix.** While the footer is parsed, running out of memory or stack means that it is malformed. The put then stores the file uncut.

**Test.** `AwkwardParquetTest.aFooterThatClaimsAHugeTextIsOnlyMalformed`

**Cost.** None.
