# Part of a snapshot came back under the snapshot's name

**Found by** a model, as tester of the operator's tools.

**How it showed.** A recovery lacked a snapshot. `/recovered-trash/claims@Q4` came back with the one file that only the snapshot had, and a query of it gave a third of the quarter's total. Nothing said that the snapshot was gone.

**Cause.** Files that only a snapshot has are tagged as trash under its name. No tag says that a live file is in a snapshot too.

**Fix.** Such a file's tag says so. It comes back in `claims@Q4-remains`, and the report names that and says that the snapshot has not come back. The first fix put it below `/recovered-incomplete-trash`, where a procedure that searches `/recovered-trash` missed it. A table in such a folder is [made whole](../recovering-tables.md), since its head lists its files.

**Test.** `TaggedRightsTest.whatIsLeftOfASnapshotDoesNotPassForIt`.

**Cost.** Those files' tags are sealed again once, after the upgrade.

**Still open:** the snapshot itself is lost, though no file is. Noting each snapshot in its files' tags would seal all of them again every night. A list of its files, kept in tags of its own and acknowledged as a put is, would do; there was no time to build it. `TaggedRightsTest.aSnapshotComesBackWhole` is expected to fail.
