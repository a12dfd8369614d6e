# Pages in Hadoop's LZ4 gave garbage

**Found by** a model, as tester of the clients.

**How it showed.** Digits that come to 13,395 came to 10,992,403,414, in a sound file from parquet-java.

**Cause.** The library takes a block whose two lengths are equal for one that is not compressed. That framing has no such blocks.

**Fix.** `ParquetCodecs` undoes Hadoop's framing, and has lz4-java unpack each piece. The library's context has no public way to take a codec, so it is set by reflection, in one place. Every Parquet test fails if a new version moves that field.

**Test.** `AwkwardParquetTest.anLz4BlockAsLongAsItsContentIsUnpacked`, and `ParquetCodecsTest`, with 2,000 random framings.

**Cost.** These pages are unpacked in plain Java. It was not timed.

**On the way.** The first fix refused a column with such a block, and so three of the tester's four sound files. Showing the library the unpacked block in place of the packed one would have failed its check of the page's CRC.
