# A job waited for ever for a PC that never listed its disk

**Found by** a model, as fixer, with new seeds whose faults are never mended. Shown in the simulator only.

**How it showed.** In 2 of the first 100 seeds a job stood for 24 minutes beside idle PCs. A job that no other PC could host never failed, either.

**Cause.** A PC gets no task until its copies count. It was made the home of ranges all the same, and counted as a PC that had yet to try a failing task.

**Fix.** After two minutes such a PC is taken out of every job's crew, until its copies count (`SchedulerContext.reviewWorkers`). That ends all the waits for it in one place.

**Test.** `LastingObstaclesTest.noRangeWaitsForAPcThatNeverListsItsDisk` and `norDoesAJobThatNoOtherPcCanHost` each failed in 5 seeds of 5 without it.

**Cost.** Such a PC still costs two minutes. A shorter wait would have ranges gathered again whenever a new leader is slow. A run that only such PCs hold is then made again, and the check of the fourth promise allows that (seed 60000545).

**On the way.** The seeds' first draft also slowed a PC 100,000 times, and one job waited for it. A real task would time out, which the model lacks, so they now slow it 50 times. It still holds that the only PC of a floor behind a narrow trunk gets no backup for a slow reduce.
