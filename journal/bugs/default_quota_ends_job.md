# The default quota fell when a large disk left

**Found by** a model, as tester of the office under stress.

**How it showed.** The PC with most of the room left, and then the leader. The next leader ended a sound job for good.

**Cause.** Absent PCs were taken to have the mean room of present ones, and only one leader's memory hid the fall.

**Fix.** Each PC's room is logged. An absent one counts with that, and a new leader starts from the sum. See [the design](../quota-leftovers.md).

**Test.** `QuotaKeeperTest.anAbsentPcCountsWithItsOwnRoomUnderTheNextLeaderToo` and `aShortageCountsAgainstJobsOnlyOnceItHasLastedWhoeverLeads`.

**Cost.** A number for each PC, and at most one more record a second while PCs join for the first time.
