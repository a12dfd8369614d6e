# A restore ended before its files had tags

**Found by** a model, reading the restore beside a put.

**How it showed.** With every PC stopped right after `admin restore`, and the seats' folders deleted, `admin recover` brought nothing back. A put survives that.

**Cause.** The restore left its tags to the leader's next sweep.

**Fix.** It waits for them, as a put that finds its files unchanged does. A chunk that the backup has lost is not waited for.

**Test.** `BackupIT`, which fails so without the wait.

**Cost.** One round of tags. Files that only snapshots have still get theirs from the sweep.
