# A new leader took a short output that the last would have doubted

**Found by** a model, as tester. Shown on real processes.

**How it showed.** A whole output was discarded for a doubt. The next PC failed in silence, and the leader crashed meanwhile. The job committed 50 of 100 records.

**Cause.** [Doubts](../doubts.md) were only in the leader's memory.

**Fix.** Each output that doesn't count is logged, with its task, PC and length, and its PC keeps the result until then. A new leader goes through them again, keeps the PCs out, and holds the task in one piece so that lengths can be compared.

**Test.** `DoubtedOutputsTest.soItDoesUnderTheNextLeader` committed too few records in 5 seeds of 5 without it.

**Cost.** A record for each doubt, and one round of the log before its task runs again.
