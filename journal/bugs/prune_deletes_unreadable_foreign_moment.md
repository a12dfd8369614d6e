# One failed read let a drill prune the real backup

**Found by** a model, as tester of the operator's tools.

**How it showed.** A drill cluster's `--prune` deleted the real cluster's only moment when reading it gave an error.

**Cause.** A moment was spared only if it was known to be another's.

**Fix.** It is pruned only if it is known to be this cluster's. Otherwise `--prune` is refused, and names the file. See [the design](../backup-evidence.md).

**Test.** `BackupRunTest.aMomentThatCannotBeReadIsNotPruned`.

**Cost.** A moment whose start is damaged must be deleted by hand.
