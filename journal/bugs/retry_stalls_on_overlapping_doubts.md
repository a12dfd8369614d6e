# A retry stood for good behind two doubted maps

**Found by** a model, as tester. Shown on real processes. No release had it.

**How it showed.** A job failed for [doubts](../doubts.md), and one PC had left while it ran. `job retry` then stood at 95% beside idle PCs.

**Cause.** It came with [the logging of doubts](new_leader_forgets_doubted_length.md). After the departure a doubted map was cut anew, and a piece of it was doubted too. The retry held both, and each took the other's claim for an attempt at work.

**Fix.** A doubted map [is no longer cut anew](departure_forgets_doubted_length.md). Should the log still have two that overlap, only the first is held.

**Test.** `DoubtedOutputsTest.aJobThatFailedForDoubtsIsRetriedThoughAPcLeftMeanwhile` hung in 3 seeds of 5 without the two changes.

**Cost.** None.
