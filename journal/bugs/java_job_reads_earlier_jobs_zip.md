# A Java job read an earlier job's zip

**Found by** a model, as a tester.

**How it showed.** Jobs that each shipped their own `rates.zip`, and read it by a `jar:` URL, committed with an earlier job's rates.

**Cause.** The JDK keeps such a zip open by its URL, which was the same for every job. An unconfined worker served all of a user's jobs.

**Fix.** That cache is off in workers. And a worker whose Java code can reach files serves one job, as it already did on confined PCs, so no other cache of the JDK's outlasts a job either.

**Test.** `IsolationTest.noTaskGetsAnEarlierOnesZipAndNoJobAnEarlierOnesWorker`.

**Cost.** On unconfined PCs such a job starts its own workers. The risk job is not one.

**Not chosen.** Counting `URL` as reaching the whole process would start a JVM for each task of any job whose libraries name it.
