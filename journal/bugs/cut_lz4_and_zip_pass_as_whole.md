# An lz4 file or a zip that was cut at certain places passed as whole

**Found by** a model, as tester of clients and connectors, who left it as a lead.

**How it showed.** An lz4 file that ended just after a later block's length gave its first part, and a zip of two files that ended in the second's header gave the first file.

**Cause.** In both places the library reports an ordinary end.

**Fix.** A codec's end is asked for twice, and lz4's then throws. A zip is cut short if looking for its next entry meets the end of the file.

**Test.** `PackedFilesTest.aCutAnywhereInAStreamIsNoticed` and `aZipThatIsCutAnywhereIsRefused` try every length.

**Cost.** None. A cut exactly between two streams, or two of snappy's or Hadoop's blocks, leaves a valid file and can't be told.
