# A job waited for ever on a floor whose PCs passed no data

**Found by** the fault simulator, in seed 2,000,728 of a commit during this work.

**How it showed.** Four reduces sat on a PC that answered the leader but could move no data. No other PC of its floor took a task of the job, and the other floor stood idle. Shown in the simulator only.

**Cause.** Behind a narrow trunk, a backup was allowed only where it would use the trunk no more than the late attempt did.

**Fix.** An attempt whose fetching or storing has not moved for a minute may be backed up on any floor.

**Test.** `CutOffFloorTest.workThatStandsStillIsBackedUpOnAnyFloor`.

**Cost.** Such a backup's input crosses the trunk.

**On the way.** The first test made a whole floor pass no data after a map had finished, and still hung. That was [another bug](floor_that_passes_no_data_stops_job.md).
