# `fsck` passed over a snapshot's files while they were in the trash

**Found by** a model, as tester of the store.

**How it showed.** After a snapshot and a `put --replace`, every copy of the old file was deleted. `fsck` exited 0.

**Cause.** It took the tree, and the files that only snapshots had. One in the trash was neither.

**Fix.** It takes each file of the snapshots that the user may read, unless it has that file from the tree. That also covers a file that was moved to where the user can't read.

**Test.** `FolderSnapshotsTest.aCheckOfEverythingTakesEachFileOnceWhereverItWent`

**Cost.** While it lists the files, the leader holds a set of those that are in snapshots.
