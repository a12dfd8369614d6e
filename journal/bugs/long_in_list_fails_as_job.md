# A long IN list failed as a job

**Found by** a model, as a tester of SQL.

**How it showed.** 60,000 values were refused once the query had an output.

**Cause.** Its plan counted towards the 1 MB of a job's parameters.

**Fix.** A plan has its own limit of 8 MB, whether a client or a task makes it. The leader weighs it as before.

**Test.** `StoredAnswersIT.theLongestListIsStoredAsItIsPrinted` and `LongStatementsTest.theLongestListFitsAJob`.

**Cost.** Such a plan is in the log and in the seats' memory.
