# The simulator blamed a purge for what a quarantine had done

**Found by** seed 2000013 at `f4f903be`: "a purge left" a failed job's status changed. Later commits moved the seed's events, and it passed.

**Cause.** The checker was wrong. Replayed on that commit, the job fails at 8.2 s with two maps won, and waits for a retry. At 26.5 s the PC
that won one of them is put in quarantine, which rightly takes that map back, and its counts with it. The checker followed only a job's own records,
so at the purge, at 35.9 s, it still expected two maps. The first guess, that the purge had missed something, was wrong.

**Fix.** `JobLedger.followQuarantine` takes the new status, if winners went. It requires that none of that PC's is left, and that only counts changed. The purge's check is as it was.

**Test.** `RevokedMapsTest.aFailedJobLosesAQuarantinedPcsMapsAndThenItsPurgedInput` gives the same message without the fix.
