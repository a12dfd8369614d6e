# A new leader forgot which PC had done better

**Found by** a model, as fixer, by reading, and shown in the simulator.

**How it showed.** One PC of nine has a tool that half the tasks need. It redoes some, and leaves. The leader crashes, and the job commits without the other tasks' records.

**Cause.** The log had only each winner's number of doubts. So the PCs that had done easy tasks passed for witnesses as good as that one.

**Fix.** A winner's record says whether its PC had done better than another.

**Test.** `FaultyPcsTest.aNewLeaderKnowsWhichPcDidBetter`.

**Cost.** A field that is empty for a job with no doubts. A PC that did better, and has won no task since, is still known only to that leader.
