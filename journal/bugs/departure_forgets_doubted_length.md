# A departure let a short output past a doubt

**Found by** a model, as tester. Shown on real processes.

**How it showed.** A map of several files had its whole output discarded for a [doubt](../doubts.md). The PC that repeated it left, the next one failed in silence, and the job committed with records missing.

**Cause.** A doubted map was held in one piece for its next attempt only. Then its splits went back to the backlog and were cut into other maps, which had no length to meet.

**Fix.** Whenever the last attempt at a doubted task ends without a winner, the task is held again. It is never given up for being late or too long, but may get a backup. A twin, found by reading: doubts went by a map's first split, so the map of another band was measured against the wrong length, and ended the doubt by winning. They now go by the whole task, and end when any part of it is won.

**Test.** `DoubtedOutputsTest.aDoubtedMapIsStillComparedAfterThePcThatRepeatsItHasLeft` committed too few records in 2 seeds of 5 without it. Its first two versions passed, since a job that names its number of maps cut the same ones again. `DoubtsTest` has the twin. No test has a doubted map that is late or too long.

**Cost.** A doubted map that was cut too large runs at that size.
