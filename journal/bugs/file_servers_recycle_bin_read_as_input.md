# A file server's recycle bin was read as input

**Found by** a model, as tester.

**How it showed.** After a sync of a whole share, deleted files and snapshots counted as rows.

**Cause.** Only Windows's and the Mac's bins were known.

**Fix.** Those of Synology, QNAP, NetApp and DFS, and `lost+found`, are hidden. A bad file in one holds back no day.

**Test.** `StrayFilesIT.aFileServersOldCopiesAreLeftOut`.

**Cost.** It is a list, and they are still stored.
