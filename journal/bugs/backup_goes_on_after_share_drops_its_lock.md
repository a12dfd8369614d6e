# A backup went on after the file server had dropped its lock

**Found by** a model, as tester of the product against outside specifications.

**How it showed.** A sleeper woke after the next backup had ended, and pruned it. Both exited 0, and the moment that was left could not be restored.

**Cause.** The lock was taken once, and a process isn't told that it has lost one.

**Fix.** The next backup takes the sleeper's subfolder away, and each of the sleeper's changes is a rename through that. See [the design](../backup-evidence.md).

**Test.** `BackupFaultsTest.aBackupMaySleepAnywhereWhileTheNextOneRuns`.

**Cost.** One more rename for each file that is pruned.
