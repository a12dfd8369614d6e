# `job explain` overstates what absent PCs cost

**Open: there was no time.** Found by a model that played 40 seeds of each scripted test.

**How it showed.** With two PCs of six away, a job of 40 s was said to have lost up to 14.3 s. The test allows a third and 250 ms. Six seeds of 40 failed.

**Cause**, by reading. `lostShare` charges a whole moment while all remaining tasks could have been running, on top of the third that it charged before. That is right for a job of one round, and too much at the end of a long one.

**Test.** `UnattendedTest.alsoIfItsLastTasksWaitForSlots`, expected to fail. The other test's bound is unchanged.
