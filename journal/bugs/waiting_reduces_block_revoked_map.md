# Waiting reduces kept out the map that they waited for

**Found by** a model, as tester of jobs.

**How it showed.** After a quarantine, three reduces waited for a revoked map for good, with every slot idle and no stall named.

**Cause.** A PC that is fetching over 100 MB takes no task that it must fetch, and reduces that waited for the map counted as fetching. The limit on attempts already left them out; the limit on bytes did not.

**Fix.** Both limits use one test, `Planner.keepsOut`: while maps are pending, no reduce counts.

**Test.** `StuckJobsTest.aQuarantinedPcsMapsRunAgainWhileLargeReducesWaitForThem`.

**Cost.** A revoked map may share a port with a reduce that really is fetching.
