# Pages in Hadoop's LZ4 gave garbage

**Found by** a model, as tester of the clients.

**How it showed.** Digits that come to 13,395 came to 10,992,403,414, in a sound file from parquet-java.

**Cause.** The library takes a block whose two lengths are equal for one that is not compressed. That framing has no such blocks.

**Fix.** See [what the Parquet library is shown](../parquet-guards.md). A column with such a block is refused.

**Test.** `AwkwardParquetTest.anLz4BlockAsLongAsItsContentIsUnpacked`

**Cost.** Three of the tester's four wide random files had such a column, so LZ4 files from Spark will often be refused.

**On the way.** Refusing the codec outright would have turned away files that are read rightly. The library has no way to supply another decoder.
