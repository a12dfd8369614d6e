# A large categorical was read as its first category

**Found by** a model, as tester of the clients.

**How it showed.** 40,000 policies saved by fastparquet all came back as the first.

Such files are now read, since [we decode these pages ourselves](../sql-speed.md#parquet-and-two-more-suites).

**Cause.** From 32,767 categories fastparquet writes indexes of 32 bits, for which the library's mask is 0.

**Fix.** See [what the Parquet library is shown](../parquet-guards.md). The width is read from each chunk's first page of indexes, and 32 is refused.

**Test.** `AwkwardParquetTest.categoriesThatAreNumberedIn32BitsAreTold`

**Cost.** Each column chunk's page headers are read once more, and its first page of dictionary indexes is unpacked twice.
