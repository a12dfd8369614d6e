# A broken job's last try waited its two minutes again and again

**Found by** a model, as fixer, in 1 of 40 seeds of a scripted story.

**How it showed.** The job took six minutes or more to fail.

**Cause.** After the wait, the task went to a PC whose failures no longer count, and the wait began anew.

**Fix.** Each task has that wait once.

**Test.** `LastingObstaclesTest.thatWaitDoesNotBeginAgain`.
