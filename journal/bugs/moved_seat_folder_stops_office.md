# A seat whose folder was moved stopped the office

**Found by** a model, as tester of the fix for restores, which caused it.

**How it showed.** Three desktops, one of them off. Another's folder was copied to a new disk and the original deleted. No leader was elected for as long as the third was off, and `status` called the running seat missing.

**Cause.** A log with a new inode was taken for a backup, which votes only once it has heard every other seat.

**Fix.** [The bookmark](../bookmark.md) shows that the moved log is the latest that this PC wrote. Where a log still waits, `status` says why and for whom, as it does for a log that is damaged or of another history.

**Test.** `BookmarkTest.aLogThatWasMovedIsTheLatestAlsoAfterTheRestartOfItsPc`, and `BranchesTest.aRollCallSaysWhomACopiedLogWaitsFor`. They replace the expected failure, whose simulated move was the very same operation as its neighbours' restore: no system could have passed both.

**Cost.** See the bookmark's page. A folder that moves to another PC or account, or after a power cut, still waits.
