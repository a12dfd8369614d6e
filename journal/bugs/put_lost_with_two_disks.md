# Two lost disks of three lost a put

**Found by** a model, as tester of suspected faults. The third desktop was slow, and had the bytes but not the name.

**Cause.** Where every peer is a member there are no keepers, and members' disks were not counted.

**Fix.** They are, and there a put waits for every member that answers: [A name on three PCs](../three-pcs.md).

**Test.** `AcknowledgementsTest.whereAllAreMembersAPutOutlivesTheQuickDisks`, and `aJobIsCalledCommittedOnlyOnceThreePcsHaveHadThat` for jobs.

**Cost.** In such an office a put goes at the pace of the slowest disk.

**Later.** The first of those tests passed with the fix taken out, since its power cut happened to spare what was not synced. Once it spared nothing, it showed a hole: for up to a second,
a keeper that has become a member is listed as both, and the put took the office for one with keepers. Only keepers that are no members now count for that.
