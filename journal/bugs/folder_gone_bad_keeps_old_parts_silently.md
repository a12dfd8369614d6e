# A folder that went bad during a sync kept its old parts in silence

**Found by** a model, as tester.

**How it showed.** With `--together folders`, a folder got a `_temporary` while `sync --delete` waited. Its new parts were stored, its old ones stayed, and the sync succeeded.

**Cause.** The second listing's faults were taken only for days, but spared files in any step. By default undated files count as a day, so they were safe.

**Fix.** A step that spares a file takes those faults too, so the sync exits 1.

**Test.** `BareFoldersIT.aFolderThatGoesBadDuringTheSyncIsReportedIfItKeepsOldParts`.

**Cost.** None. As after any bad file in such a step, old and new parts lie together until the next sync.
