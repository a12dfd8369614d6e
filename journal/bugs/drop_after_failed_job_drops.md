# A DROP followed a job that had failed

**Found by** a model, as a tester.

**How it showed.** `DROP TABLE --after JOB` dropped the table whose copy had failed.

**Cause.** Three commands each waited for the job, and left its outcome to the leader's admission. A `DROP` submits no job.

**Fix.** `Statements.awaitEarlier` serves all three, and refuses by the leader's own rule. That also covers `IF NOT EXISTS`, and a compaction with nothing to do.

**Test.** `RepeatedStatementsIT.aDropFollowsOnlyAJobThatHasCommitted`.

**Cost.** None.
