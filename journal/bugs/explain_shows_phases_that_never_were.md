# `job explain` showed phases that never happened

**Found by** a model, as tester of the dashboard.

**How it showed.** A query that failed in its first map had phases that added up to twice its time. One that was still mapping showed a time for its commit. A job that was cancelled while it waited had "mapped" all along.

**Cause.** A mark of 0 means "not reached", but a stage's start was added to it. A wait was recorded only when the job started.

**Fix.** Unreached marks stay 0, any end of a wait records it, and each phase begins where the last one ended.

**Test.** `JobReportsTest.aQueryThatFailedInItsFirstMapHasOnePhase` and `aQueryThatIsStillMappingHasNotBegunToCommit`; `UnattendedTest.aJobThatEndsWhileItWaitsHasOnlyWaited`.

**Cost.** None.
