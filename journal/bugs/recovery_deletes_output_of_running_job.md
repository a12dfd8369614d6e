# A recovery deleted the output of a job that its catalogue had as running

**Found by** a model, as a developer, reading the recovery's code.

**How it showed.** In a scripted simulation, a job committed, and the office was recovered from a log that ended before that. The output's objects were deleted.

**Cause.** The recovery first failed the running jobs, which closed their leases, and only then marked the leases that were still open as unknown.

**Fix.** It marks them first. It also marks closed leases that still have uncommitted chunks, as those of a resumed put or a suspended job do.

**Test.** `LostHistoriesTest.anOutputOutlivesARecoveryFromBeforeItsCommit`.

**Cost.** What a running job had written of its output stays on the disks until `--discard-unnamed`.
