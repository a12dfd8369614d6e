# A pruned backup kept an erased row in a job's log

**Found by** a model, as tester of the operator's tools.

**How it showed.** An output was removed, backed up with `--prune`, and then emptied from the trash. Nothing was said to remain.

**Cause.** The trash didn't count against a backup, which still had the logs of jobs that had read it.

**Fix.** Backups leave out tasks' logs and failures.

**Test.** `PurgedInputTest.aBackupHasNoMessagesSinceNoPurgeWouldReachThem`

**Cost.** As for [restored logs](restored_job_logs_keep_erased_row.md).
