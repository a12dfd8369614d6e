# A share that came and went left a backup without its chunks

**Found by** a model, as tester of the operator's tools.

**How it showed.** The share was unmounted and mounted again during `admin backup --prune`. It exited 0, deleted the sound moment, and left one that could not be restored.

**Cause.** Writing a chunk made every folder above it, so chunks went to the bare mount point, where they read back well.

**Fix.** Drafts are written in the run's own subfolder, which no other folder has. All chunks are listed again before the moment is written. See [the design](../backup-evidence.md).

**Test.** `BackupFaultsTest.thePathMayLeadElsewhereForAWhile`.

**Cost.** One more listing of the folder. A short drop fails the run, which must be repeated.
