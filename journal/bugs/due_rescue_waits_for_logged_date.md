# A rescue that had become due waited up to 10 s more

**Found by** a model, comparing `RepairTest` with its history.

**How it showed.** The test's limit had gone from 10 s to 30 s, and back to 20 s.

**Cause.** Whether jobs are due was judged by the log's date, which moves every 10 s.

**Fix.** The leader judges by its own clock, as nothing that is logged depends on it.

**Test.** `RepairTest.inputThatParityCoversIsNotCopiedWhileAJobRuns` has its 10 s again.

**Cost.** None.
