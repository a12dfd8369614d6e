# A folder that was put above a snapshot changed what it read as

**Found by** a model, as tester of the operator's tools.

**How it showed.** A snapshot was fetched into a working copy as `motor@2026Q4`, edited, and put back with the rest. Queries of the snapshot then gave the edited figures.

**Cause.** Only the top of a new tree was checked against snapshots' names, and a live name wins.

**Fix.** Every name in what is put, synced, moved, restored or recovered is checked, in any spelling.

**Test.** `FolderSnapshotsTest.noTreeBringsASnapshotsName`

**Cost.** A commit walks its names twice more.

**On the way.** A name that already hides a snapshot still wins, and `fsck` names it. Otherwise its files could be neither read nor moved away.
