# A snapshot of an output had no report

**Found by** a model, as tester of an analyst's work.

**How it showed.** `job status /risk@december` said that no job's output was there.

**Cause.** A snapshot's folders didn't name their job, and reports were kept only for the tree and the trash.

**Fix.** They name it, and count when reports are looked up or dropped.

**Test.** `FolderSnapshotsTest.anOutputKeepsItsJobInASnapshot`

**Cost.** Reports stay in memory for as long as their snapshots. Snapshots that 0.4.0 made name no job, and still have none.
