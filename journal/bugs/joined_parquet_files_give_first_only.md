# Joined Parquet files gave one file's rows

**Found by** a model, as tester.

**How it showed.** Two files joined end to end, as `get --merge` does, gave 3 rows of 6.

**Cause.** The last footer's offsets lead into the first file.

**Fix.** The bytes after the last row group are searched for one file's end and the next one's start. If the first file is the shorter, the pages don't fit the footer, and that is refused as damage.

**Test.** `AwkwardParquetTest.joinedFilesAreNotTakenForOne`

**Cost.** A file's indexes and filters are read once when it is opened.
