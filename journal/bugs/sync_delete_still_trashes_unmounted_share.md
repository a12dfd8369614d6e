# `sync --delete` still trashed a share that was not mounted

**Found by** a model, as tester of the clients.

**How it showed.** Twenty files went to the trash if the bare mount point had one new undated file, or any one name that was stored: tonight's day, after a plain sync.

**Cause.** [The last fix](sync_delete_trashes_mount_point_with_new_day.md) counted only days, and cleared a folder for one stored name.

**Fix.** `BareMountPoints` also holds a folder back if it would lose more days than it keeps, of those that other folders still have. So it does if all its undated files would give way to under half as many, unless Spark's `_SUCCESS` shows a whole export.

**Test.** `WholeDaysIT.norDoesOneThatHasOnlyTonightsBatch` and `norDoesOneThatHasOnlyADayThatIsStored`, which failed before; `oldDaysMayGoFromEveryBranchAndSparkMayWriteFewerParts`.

**Cost.** One branch's history, if it is cut by over half, needs `deskfarm rm`. Still unseen: a bare mount point that has a stored name, if its files are undated or no other folder has its days. A listing can't tell that from a clean-up.
