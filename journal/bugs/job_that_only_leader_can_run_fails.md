# A job that only the leader could run failed

**Found by** a model, as tester of jobs under stress.

**How it showed.** With 64 PCs enrolled, a job failed if the one PC with its interpreter or its memory was the leader.

**Cause.** The leader's machine was left out of the workers altogether, so nothing counted on it.

**Fix.** `EligibleWorkers` lets one job use it once every other PC present has failed the task, or none has the slots or the memory. That ends when another PC succeeds.

**Test.** `LastingObstaclesTest.theLeaderOfALargeOfficeRunsOnlyWhatNoOtherPcCan`.

**Cost.** The leader's PC may then be busy with a task.

**What failed, or was passed over.** The test's first leader had joined while the office was small, and was never spared. The test now crashes it first.
