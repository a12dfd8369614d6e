# An interrupted restore could not be finished after the next backup

**Found by** a model, as tester of the operator's tools.

**How it showed.** The earlier moment had been pruned, and the empty cluster refused the later one as not empty.

**Cause.** The restore had itself raised the jobs' counter, which then passed for a sign of use.

**Fix.** The catalogue records the numbers that a restore set aside. Only a job above them is a sign of use.

**Test.** `RestoreStepsTest.anyMomentMayFollowAnInterruptedOneWhileNobodyHasUsedTheCluster`.

**Cost.** One number in the seats' snapshot.
