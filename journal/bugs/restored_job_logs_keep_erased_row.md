# A restored job's log kept an erased row

**Found by** a model, as tester of the operator's tools.

**How it showed.** The job's input had been in the trash at the backup. In the new cluster `job logs` printed the row, and no command removed it.

**Cause.** Logs go when a file that the job read is destroyed, and a backup has no trash.

**Fix.** Backups leave out tasks' logs and failures, and a restore drops those of earlier backups.

**Test.** `PurgedInputTest.aBackupHasNoMessagesSinceNoPurgeWouldReachThem`

**Cost.** A restored job doesn't say why it failed.
