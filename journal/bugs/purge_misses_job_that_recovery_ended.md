# A purge missed a job that a recovery had ended

**Found by** a model, as tester of rights.

**How it showed.** The logs of a job that was running at `admin recover` kept a file's records after its purge.

**Cause.** `JobTable.recovered` had an ending of its own, which noted no input and acted on no earlier purge.

**Fix.** All jobs that have begun end through one method. One that 0.4.0 ended so, and that noted no file, counts as having read every older file.

**Test.** `PurgedInputTest.aJobThatARecoveryEndsIsErasedAsAnyOther`.

**Cost.** None known. A job of 0.4.0 that also shipped a stored file can't be told from a new one, and is still missed.
