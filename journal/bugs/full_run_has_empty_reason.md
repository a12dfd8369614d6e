# A full run had an empty reason

**Found by** a model, as tester of jobs.

**How it showed.** A second incremental run on empty files ended with "a full run: " and nothing more.

**Cause.** No bytes were reused, as there were none, so nothing had to be explained.

**Fix.** The colon comes only with a reason.

**Test.** `JobReportsTest.aFullRunWithNoReasonPromisesNone`, which failed before.

**Cost.** None.
