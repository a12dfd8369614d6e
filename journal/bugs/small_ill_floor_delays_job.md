# A floor of four PCs that passed no data could hold a job for 13 minutes

**Found by** a model, in a sweep of `CutOffFloorTest.aJobOutlastsAWholeFloorOfThem` over seeds. Shown in the simulator only.

**Causes.** A run's holders were doubted only if two attempts at one reduce, on two floors, stood still together and both named it. Attempts on ill PCs often fail for want of the job's code first, so that took luck.
And once the whole floor was shunned, its band waited two minutes for it to come back, as if it had gone to sleep.

**Fix.** `ControlledTrials`: a failed trial copy counts against the holders if another run was copied meanwhile among other PCs, or if readers on two floors have missed it at any time. A band leaves a shunned floor at once.

| Simulated seconds from the fault; the test allows 300 | Seeds | Median | Worst | Over 300 |
|---|---|---|---|---|
| Before | 100 | 201 | 759 | 3 |
| Instead, shun each reader that misses a run which others can copy | 45 | 307 | 1,109 | 23 |
| Another trial as the control | 50 | 148 | 301 | 1 |
| And no wait for a shunned floor | 103 | 123 | 246 | 0 |
| And readers needn't stand still together | 200 | 106 | 207 | 0 |

**The wrong guess** is the second row. It removed the very readers whose word was needed against the holders.

**Test.** `CutOffFloorTest.soItDoesWhoeverStandsStillFirst` has the three seeds that failed at first, and the one that the third row left.

A floor of three [still takes 13 minutes](ill_floor_of_three_stops_job.md): its PCs miss nothing, so there is no control.
