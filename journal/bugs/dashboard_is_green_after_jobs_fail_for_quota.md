# The dashboard was green after jobs failed for the quota

**Found by** a model, as a tester.

**How it showed.** It said "In reach", and the job failed a third time.

**Cause.** Only committed jobs were weighed.

**Fix.** It warns until the failed job would fit. See [the reports](../truthful-reports.md).

**Test.** `DashboardVerdictIT.aUserWhoseJobHasFailedForTheQuotaIsWarnedUntilItIsRaised`.

**Cost.** None.
