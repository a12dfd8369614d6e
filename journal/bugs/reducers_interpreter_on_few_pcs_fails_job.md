# A job failed if only its reducer needed a rare interpreter

**How it showed.** One of 24 PCs could run the reducer, and was running one. The other reduce failed on 20 PCs, which ended the job.

**Cause.** A PC that had finished a map counted as able to run the job, so its failure to host a reduce was held against the task.

**Fix.** Ability is kept apart for maps and reduces. That alone would not do, since no reduce has finished yet. So a host's failure is also excused while a present PC is running such a task, or has yet to try one.
Trying ends after 100 PCs, or a job that none of 4,000 can host would take an hour to fail.

**Test.** `StuckJobsTest.theOnePcThatCanHostItsReducesRunsThemThoughAllCanMap` failed in 5 seeds of 5 without it.

**Later** the same job failed once on an overloaded machine, and left no logs. Reading found two ways: the one PC is briefly away during its first reduce, or has yet to find a new leader.
Both are now excused. `norDoesTheJobFailIfThatPcNapsDuringItsFirstReduce` plays the first. Neither was the cause: [its pieces had been deleted](removed_pieces_fail_every_attempt.md).

**Limit.** A lone reduce whose interpreter is on under about one PC in 30 may not find it within those tries.
