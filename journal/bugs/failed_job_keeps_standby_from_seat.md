# In a rollout, a failed job kept older PCs from empty seats

**Found by** a model, as tester of the fix for mixed releases, which caused it.

**How it showed.** With a failed job's newer work kept for a retry, an older standby was not promoted. Two owners who came back half a minute apart stopped the office.

**Cause.** Newer work is displaced only by an older PC's task, and a failed job gets none.

**Fix.** Once an older PC stands by, such jobs' work is given up, as it is for room.

**Test.** `UpgradeTest.aFailedJobKeepsNoOlderPcFromAnEmptySeat`.

**Cost.** Those jobs must be submitted again, not retried. A running job still holds the promotion back until an older PC is given one of its tasks.

**From 0.4.0** an office runs [one release at a time](../one-release.md), so the tests named here have gone.
