# Emptying the trash took jobs' work of files that were still there

**Found by** a model, as tester of the core. Shown on real processes.

**How it showed.** After `snapshot restore`, the old folder left the trash. A failed job on the restored folder lost its retry and its log, and an incremental job mapped everything again.

**Cause.** Jobs know a file by its first object, which a restored file shares with its twin in the trash.

**Fix.** A file that has a twin in the tree is not reported as gone. The last of them is.

**Test.** `PurgedInputTest.aJobOnARestoredFolderKeepsItsRetryUntilTheLiveFilesGo`.

**Cost.** What jobs have of a purged file stays for as long as a restored copy of it does.
