# Nothing said that a query had started again

**Found by** a model, as a tester.

**How it showed.** It stood near 100% for most of its run.

**Cause.** Only the JSON had the flag, and progress took one stage to be ahead.

**Fix.** The command, `job status`, `job explain` and the dashboard say so, and progress goes by the plan's steps. See [the reports](../truthful-reports.md).

**Test.** `PhaseFindingsTest.aQueryThatStartedAgainSaysSo`.

**Cost.** Its progress goes back to 0.
