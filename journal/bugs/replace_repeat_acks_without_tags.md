# The repeat of a put that lacked its tags was acknowledged without them

**Found by** a model that read the code, and by another, as tester of the core, on real processes.

**How it showed.** One of three PCs couldn't write tags, so a put exited 3. With `--replace` it then exited 0, as the same was stored already. The file was lost with the other two PCs and the log.

**Cause.** The read on which the comparison rests waited for three PCs to have the name, but for no tag.

**Fix.** Once the files have proved the same, the client opens them again, and that answer [waits until three holders have synced each tag](../confirmations.md). The first read waits for nothing, or a file with a lost chunk could never be replaced.
The tags are worked out from the whole of each commit, since a ring of only the files that were asked for would close too early.

**Test.** `ConfirmationsTest.aPutThatFindsItsFileUnchangedWaitsForTagsAndBreaksNoRing`.

**Cost.** A second read of the names, and a sync on each holder.
