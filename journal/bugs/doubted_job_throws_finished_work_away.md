# A job that failed for a missing tool could not be retried

**Found by** a model, as tester. Shown on real processes.

**How it showed.** The message said to give every PC what the job needs. After that, `job retry` was refused, and the finished maps were gone.

**Cause.** Doubts ended the job by the record that keeps no work.

**Fix.** That record may now say for how long to keep it, and goes the way of a task's last failure. A retry lets the PCs back in, and remembers only the doubted lengths.

**Test.** `DoubtedOutputsTest.aJobThatFailedForDoubtsIsRetriedWithItsMapsOnTheSamePcs`.

**Cost.** Such a job's work stays on the disks for up to 16 hours.
