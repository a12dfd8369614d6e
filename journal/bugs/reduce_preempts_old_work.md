# A small job's reduce threw away old work while young work ran

**Found by** `SchedulingTest.aSmallJobDoesNotWaitForABigOnesLongTasks`, when other changes shifted its five seeds. Over 40 seeds it had already failed in 9.

**Cause.** A small job takes slots back first where its input lies, at any cost that its credit covers. When its maps ended, the large job got their slots again.
A reduce then took its home's slot from an attempt of 12 s, though four of under a second were running.

**Fix.** A range's home comes first only if that loses at most 5 s more work than the cheapest slot. All 40 seeds pass, with the test unchanged.
The same limit for maps took them away from their holders, which `QueuedTasksTest` forbids.
