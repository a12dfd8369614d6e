# A broken job took four turns of a crawling PC to fail

**Found by** a model, as tester of the core, in simulator seed 700180.

**How it showed.** A job whose code always fails had not ended 300 s after the faults stopped. Its task began on a PC that was 50 times slower than the rest. A backup failed within 6 s, and was excused. After 200 s the first attempt failed too, the retry went to the same PC, and all of it began again.

**Cause.** A backup may fail for want of a lock that the first attempt holds, so [its failure is excused](../doubts.md#failed-backups) and it is the last. That held even when the task had just failed in the same words with no rival at all.

**Fix.** Such a backup's failure counts, and more backups follow. The seed's two jobs end after 64 and 71 s.

**Test.** `FailedBackupsTest.aBackupThatFailsAsTheTaskDidAloneCounts`: four slow failures without it, and one with it.

**Cost.** None. The first slow attempt is still awaited, since until it fails a lock is as good an explanation.
