# PCs from an earlier cluster acknowledged writes that they did not store

**Found by** a model, as tester of the store. A put exited 0, and had no copy.

**Cause.** Every cluster began with the same ids, and a store named no cluster.

**Fix.** A store is marked with its cluster at each start, and a join or start in another is refused. Ids no longer
repeat either. See [Ids that outlive the log](../object-ids.md).

**Test.** `UsedFolderIT`, and the tests of [the restored backup](put_after_live_backup_restore.md).

**Cost.** A folder that only earlier releases have used has no mark. It is admitted, and its objects may be collected.
