# Release 0.5.0 restored a later backup, and counted deleted rows

**Found by** a model, as tester of the operator's tools.

**How it showed.** 0.5.0 restored a backup of 0.6.0 with exit 0. A declared table was then a plain folder, which gave 111 rows for 89.

**Cause.** 0.6.0 added tables to the backup's catalogue, and left its version at 2.

**Fix.** The version is 3, which 0.5.0 and 0.6.0 refuse. Versions 1 and 2 are still restored.

**Test.** `RestoreStepsTest.aBackupIsOfAVersionThatReleasesWithoutTablesRefuse`. The real 0.5.0 was seen to refuse such a backup.

**Cost.** 0.6.0 can't restore this release's backups. Those that 0.6.0 made stay open to 0.5.0's misreading.
