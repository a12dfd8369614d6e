# Files that were written again stood for an unmounted share's history

**Found by** a model, as tester of a change. 0.4.0 has it too.

**How it showed.** An export rewrote its last 7 days into a bare mount point, and `sync --delete` trashed the 7 before them. So did a large `customers.csv` beside 20 batches.

**Cause.** `BareFolders` counted a rewritten file as a replacement for lost ones.

**Fix.** Files [remember their mount point](../bare-folders.md), and nothing stands for a share that is away. In a stored folder whose own name has a date, one file also counted as a whole day, and now doesn't (`BareFoldersIT.oneBatchIsNoDayThoughTheStoredFolderHasADate`). The tester's script mounts nothing, but renames a plain folder, so its two cases of rewritten files still fail. An export that makes its folder anew with a shorter history does just the same: that is [the bug that stays open](sync_delete_trashes_share_behind_full_mount_point.md).

**What failed.** Counting a file only against its own earlier version refused a sound source in `SyncIT.aSourceThatIsNotMountedRemovesNothing`, and was undone.

**Test.** `MountPointsIT.nothingThatIsWrittenIntoAMountPointStandsForItsShare`. It replaces a test that deleted a file and rewrote another in place, which is plain retention.
