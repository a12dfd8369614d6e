# A recovered cluster pruned the only copy of what it had lost

**Found by** a model, as tester of the operator's tools.

**How it showed.** After `admin recover` had begun an empty catalogue, the nightly `--prune` exited 0 and deleted everything.

**Cause.** Moments were told apart by their authority, which a recovery keeps.

**Fix.** A moment has its era and count of commits in the clear, and is this cluster's only if the catalogue's history includes them. Tags are judged by the same test. See [the design](../backup-evidence.md).

**Test.** `BackupRunTest.aRecoveryThatLostCommitsPrunesNothingFromBeforeIt`, and `BackupIT`.

**Cost.** After a recovery that lost commits, `--prune` is refused until somebody deletes the earlier moments. Moments of 0.4.0 have no era, so any recovery counts against them.
