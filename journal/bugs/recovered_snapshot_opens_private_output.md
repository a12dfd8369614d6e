# A recovery opened a guest's output that only a snapshot had

**Found by** a model, as tester of the fixes to rights.

**How it showed.** After a recovery from tags, the folder's owner read it.

**Cause.** [The snapshot's limits](recovered_trash_loses_its_limits.md) were tagged on its top folder. That is hers, and an owner passes her own limits.

**Fix.** They are tagged on each file that is another's.

**Test.** `TaggedRightsTest.aSnapshotKeepsTheLimitOfAColleaguesOutput`

**Cost.** Longer tags for those files.
