# BIT_PACKED levels were read as nulls

**Found by** a model, as tester of other systems' reported bugs.

**How it showed.** A page of 32 values in that old encoding gave none.

**Cause.** The library decodes all levels as RLE.

**Fix.** See [what the Parquet library is shown](../parquet-guards.md). Such a page is refused.

**Test.** `AwkwardParquetTest.levelsThatArePackedByTheBitAreRead`

**Cost.** Each column chunk's page headers are read once more, and its first page of dictionary indexes is unpacked twice.
