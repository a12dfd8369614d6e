# The alert for a failed job with a deadline cleared by itself

**Found by** a model, as tester, by reading. Another, as fixer, showed it in the simulator.

**Cause.** The metric is worked out from the jobs that are remembered. A failed job has no output, so once its work was no longer kept for a retry, 500 to 600 later jobs pushed it out.

**Fix.** The last job with a deadline that failed, and the last that committed, are never pushed out.

**Test.** `UnattendedTest.aFailureWithADeadlineIsReportedHoweverManyJobsFollow`, which fails without the fix.

**Cost.** Up to four more jobs are remembered.
