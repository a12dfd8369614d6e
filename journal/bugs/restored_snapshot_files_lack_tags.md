# A restore ended before snapshots' files had tags

**Found by** a model, as tester of other testers' leads.

**How it showed.** The catalogue was lost just after a restore. A recovery brought back the live file, but not the one that only a snapshot had.

**Cause.** The wait for tags walked only the tree.

**Fix.** For the top folder it takes in the files that only snapshots have.

**Test.** `BackupIT`, which recovers from tags straight after a restore.

**Cost.** The restore waits for those tags too.
