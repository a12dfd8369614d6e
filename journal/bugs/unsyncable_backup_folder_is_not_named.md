# A backup folder that couldn't be synced wasn't named

**Found by** a model, as tester of outside assumptions.

**How it showed.** On a share that refuses to sync folders, `admin backup` said only "Invalid argument".

**Cause.** Java's message for a failed sync has no path.

**Fix.** The message names the folder and the risk.

**Test.** `BackupRunTest.aFolderThatCannotBeSyncedIsNamed`, which failed before.

**Cost.** None.
