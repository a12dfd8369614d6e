# `rclone sync` kept the old content after `mv`

**Found by** a model, as a tester.

**How it showed.** Another file of the same size took a name, and the copy stayed as it was.

**Cause.** rclone goes by size and date, and the files of one put share a date.

**Fix.** The date is when the file got its path, and `x-amz-meta-mtime` adds a fraction that stands for the content. See [versions of a name](../versions-of-a-name.md).

**Test.** `AnalystsIT.rcloneSyncFetchesAFileThatTookANameAndNoOther`, `GatewayReadersIT.aNameThatAnotherFileOfTheSamePutHasTakenHasAnotherDate`.

**Cost.** The first sync after the upgrade fetches everything again.
