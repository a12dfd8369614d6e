# Many scans of one table stopped the seats

**Found by** a model, as tester of SQL.

**How it showed.** A UNION ALL of 600 totals over 50,000 files stalled the seats, and one leader after another was deposed.

**Cause.** A query was charged for two lists of each table, however often it scanned it. No stage was weighed, and all the ready ones started in one record.

**Fix.** Each stage is weighed as a job is. `Rescans` bounds what one stage lists again, before the list is made. A query runs 32 stages at once at most, and fewer once they take 64 MB. A stage that lacks memory waits while other jobs run.

**Test.** Three in `GuardedStepsTest`: `aStageIsWeighedByEachOfItsScans`, `aQuerysStagesStartAFewAtATime` and `aStageThatLacksMemoryWaitsOnlyWhileJobsRun`.

**Cost.** The tester's query now ends with a refusal. A stage over millions of chunks holds back the query's later stages until it ends.
