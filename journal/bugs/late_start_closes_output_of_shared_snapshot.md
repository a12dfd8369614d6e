# A late start closed the output of a shared snapshot

**Found by** a model, as tester of a change. The snapshot's readers could read the output only if the job had started at once.

**Cause.** [The check of late starts](retry_reads_input_moved_out_of_reach.md) finds files by their contents, and took the readers of the first place that has one: the private folder.

**Fix.** A snapshot with more readers stands in place of that.

**Test.** `LateStartsTest.butNotToWhoeverStillReadsItsFilesInASnapshot`.

**Cost.** A late start walks those snapshots too. If neither set of readers contains the other, the folder's still count.
