# Anyone could add to a folder that was moved back after a recovery

**Found by** a model, reading the code.

**How it showed.** In a test, Bob put a file into a folder of Ann's files that had been moved out of `/recovered-trash`.

**Cause.** Tags don't tell whose the folders above a trashed file were, so a recovery makes them common.

**Fix.** When they are moved, they become the user's whose files they hold, if that is one user.

**Test.** `ClosuresTest.aFolderThatARecoveryMadeIsNotCommonOnceItIsMovedBack`

**Cost.** None.

**On the way.** They can't be given away during the recovery, since a later commit may bring another user's files to the same path.
