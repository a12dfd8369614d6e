# A waiting job failed once an output that it ships had been refreshed three times

**Found by** a model, as tester of [the check of late starts](waiting_job_ships_closed_or_purged_table.md), which caused it.

**How it showed.** The job ended with "has been purged", though nobody had purged anything. A failed job lost its retry in the same way. By reading, so did a query its unread answer.

**Cause.** The trash keeps two versions of a replaced output, and drops the third just as a purge would.

**Fix.** It keeps a version that an unfinished job, a retry or an unread answer needs. The first replacement after that need has ended drops it.

**Test.** `RefreshedTablesIT`. The simulator's model of the trash has the same rule.

**Cost.** Such a version counts against its writer's quota for up to three days, even if the job is another user's. `trash empty` still frees it. A job that waits for over three days after the replacement still fails.

**Passed over.** Letting the job start without the file needs no room. But its owner could then neither close nor purge rows that a job is yet to read.
