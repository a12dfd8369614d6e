# A long job was forgotten as soon as it ended

**Found by** a model, as tester of nightly use.

**How it showed.** With 590 short jobs run meanwhile, a long job's logs and its failed second stage were gone ten jobs after their end.

**Cause.** Of the ended jobs, the one with the lowest id was forgotten first.

**Fix.** From feature level 2, the one that ended first.

**Test.** `ManyJobsTest`.

**Cost.** None.
