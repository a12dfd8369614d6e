# An incremental job's counters killed every seat

**Found by** a model, as tester of the coordinator's survival.

**How it showed.** A job with 1,000 counters and thousands of maps ended every seat at its commit, and at each start.

**Cause.** The state had all the counters' names once for each map.

**Fix.** From feature level 2 it has them once, and so has the job that reuses it. A state over 128 MB is not kept, and a job whose results outgrow the seats fails: see [weighing requests](../weighing-requests.md).

**Test.** `AdmissionTest.aStateAndTheJobThatReusesItHaveEachCountersNameOnce` and `LargeJobsTest.aJobWhoseResultsOutgrowTheSeatsFails`.

**Cost.** One more field in the state. A job that commits before every PC has this release follows the old rule, but no new job keeps a state until then.

**On the way.** At first a reused name went with the first map that had it. A map of the second band counts nothing, so the name was lost, and the report showed a hash. Seeds 3,000,006 and 3,000,018 found that.
