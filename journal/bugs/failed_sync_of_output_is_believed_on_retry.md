# A failed sync was repeated and believed

**Found by** a model, as tester of what the code assumes of disks and libraries. A job committed with a copy that was
only in the page cache, and lost 90,000 lines with the other two.

**Cause.** A task's output is linked into the store and synced. Linux reports a failed write once, so the retry's sync
of the same file succeeded.

**Fix.** After such a failure a peer copies outputs instead of linking them. Likewise, a failed sync of the folder now
fails every rename that it might have covered, which `ObjectFolderTest` shows.

**Test.** `DiskFaultsTest.aFileWhoseSyncFailedIsWrittenAgain`. It fails with the fix taken out.

**Cost.** That peer writes its outputs twice until it restarts.
