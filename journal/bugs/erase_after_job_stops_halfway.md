# An erasure that followed a job stopped halfway

**Found by** a model, as a tester.

**How it showed.** `table erase --after JOB` erased from the table, and was then refused for its snapshots.

**Cause.** Each of its jobs followed that job, whose table the first of them had changed.

**Fix.** The command waits for the commit once, and its jobs follow nothing.

**Test.** `RepeatedStatementsIT.anErasureThatFollowsAChangeReachesTheSnapshots`.

**Cost.** Its file of keys is read as it is then, even if another job has replaced it since.
