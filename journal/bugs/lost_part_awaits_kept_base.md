# A lost part waited for its kept base

**Found by** a model, as tester of jobs.

**How it showed.** The holders of a finished part and of its base left before the commit, and the job never ended.

**Cause.** `BaseReach` watched only open ranges. A range whose part is lost keeps its winner while it runs again.

**Fix.** It also watches the ranges that `LostOutputs` has, and `job status` names the base's absent holders.

**Test.** `LastingObstaclesTest.soIsABaseThatOnlyALostPartNeeds`.

**Cost.** None known.

**What failed, or was passed over.** The test at first switched off only the base's holders, and parity rebuilt it.
