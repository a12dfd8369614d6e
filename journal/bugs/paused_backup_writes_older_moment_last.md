# A backup that paused wrote its older moment as the latest

**Found by** a model, as tester of the operator's tools.

**How it showed.** One backup stopped just before its lock, while another ran. Both exited 0, and the restore lacked a new file and had a purged one.

**Cause.** The moment was taken before the lock, and numbered after it.

**Fix.** The moment is taken only once the run has its turn, and a later turn ends it. See [the design](../backup-evidence.md).

**Test.** `BackupFaultsTest.aBackupMaySleepAnywhereWhileTheNextOneRuns`.

**Cost.** A backup that the cluster refuses may leave an empty folder with a lock file.
