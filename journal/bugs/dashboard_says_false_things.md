# The dashboard and `job explain` said false things

**Found by** a model, as tester, in a browser.

**How it showed.** "No time was lost" with half the PCs away, or after waiting for another job. "At least 0 attempts lost" after an outage. A red "Cannot commit" while jobs committed, and green with a file lost. A paused office was "busy".

**Cause.** Each verdict was what remained when a few known causes were ruled out. Nothing measured absence, and every doubt was red.

**Fix.** The leader estimates the time lost to PCs that can't work, as it does for other jobs' slots. The page has a warning between green and red, checks all files once any chunk is out of reach, and says when a count is unknown.
It has the phases of `job explain`, opens a traceback at its end, and keeps what the pointer rests on up to date.

**Test.** `UnattendedTest.timeLostToAbsentPcsIsReported`, `JobReportsTest.theExplanationNamesAbsentPcsEarlierJobsAndWhatALeaderTookWithIt`, and three browser tests in `ServerTest`

**Cost.** The estimate takes absent PCs for average ones. It rides on the job's other records, so it adds none. PCs that leave with the leader are still not counted.
