# A put of many small files with long `--columns` got no answer

**Found by** a test, `AwkwardFilesIT`, on a busy machine, after [tags](../tags.md) were added.

**How it showed.** The put of 2,800 files with 100 kB of column names exited 3 after 10 s.

**Cause.** The files share one object, whose tag repeated the options for each of them: 280 MB to seal and send, by arithmetic.

**Fix.** A file whose options are those of the file before it in the tag says only that.

**Test.** That test, and `SharedReadingTest` for the way back.

**Twins.** A recovery sent the options once for each file, the seats didn't weigh them, and each sweep parsed them all in one step. A request now has them once, and `TagsTest` covers the other two.
