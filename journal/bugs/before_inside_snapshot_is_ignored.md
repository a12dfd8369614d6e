# `--before` left nothing out if the entry was in the snapshot

**Found by** a model, as tester of the operator's tools, by reading.

**How it showed.** It was not run. By the code, the command said "Recovered" with the entry still in force. So it did with a founder of the last release, which doesn't know the option.

**Cause.** Only the entries after a log's snapshot can be dropped, and the command didn't know where that was.

**Fix.** Peers tell their snapshot's index. The command takes only a source that can do without the entry, and refuses if there is none.

**Test.** `SourceChoiceTest.anEntryIsLeftOutOnlyOfALogThatCanDoWithoutIt` and `RecoveryTest.anEntryInASnapshotCannotBeLeftOut`.

**Cost.** None.
