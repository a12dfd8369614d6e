# A job with a missing program waited for ever

**Found by** a model, as tester of scheduling.

**How it showed.** A reducer called a program that no PC had, and the PC that ran the only map was drained. The job never failed, and its stall blamed the network.

**Cause.** [The fix for small PCs](small_pcs_fail_job_that_fits.md) excused a host's failure while any PC had ever run a task of the job. Only such a PC's own failures ended the excuse.

**Fix.** The excuse needs such a PC to be present, or one that ran the same kind of task to have left within two minutes. A stall after failures quotes the last one.

**Test.** `StuckJobsTest.aJobThatNoPcPresentCanHostFailsThoughOthersOnceRanIt`.

**Cost.** If the only PC with a job's interpreter is away for over two minutes, the job fails, and `job retry` carries it on. [That was later mended](able_pcs_absence_fails_job.md).

**On the way.** The new test showed a second fault: a PC that had once been excused stayed barred after each later failure, so the job took many minutes to fail.
