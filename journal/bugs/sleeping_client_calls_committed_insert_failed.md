# A sleeping client called a committed INSERT failed

**Found by** a model, as a tester.

**How it showed.** A laptop slept through its `INSERT` and 600 more jobs. It then said "there is no job" and exited 1, which means that nothing has changed.

**Cause.** `Jobs.await` passed that refusal on.

**Fix.** A job that the client has seen, and that the leader no longer knows, has an unknown outcome. Every command that waits then exits 3.

**Test.** `AwaitedJobsTest.oneThatIsForgottenDuringTheWaitHasAnUnknownOutcome`.

**Cost.** None.
