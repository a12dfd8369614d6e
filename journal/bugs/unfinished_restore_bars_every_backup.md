# An unfinished restore barred every backup

**Found by** a model, as tester of the operator's tools. People could put files meanwhile, and those could be backed up nowhere.

**Cause.** The leader refused, to protect the folder that was being restored.

**Fix.** The command decides. While a restore is unfinished it accepts only a folder whose moments were all made by this cluster during one, and says that the restore's files are left out.

**Test.** `BackupRunTest.anUnfinishedRestoreBarsOnlyFoldersThatItMayBeFrom`, and `BackupIT`.

**Cost.** None.
