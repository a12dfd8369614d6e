# A snapshot's name made a path too long for a check of all files

**Found by** a model, reading the code.

**How it showed.** In a test, listing all files was refused once a path of the greatest length was left only in a snapshot.

**Cause.** The walk checked the path again, now with the snapshot's name in it.

**Fix.** It takes stored paths as they are.

**Test.** `LongAnswersTest.aCheckOfAllFilesListsOneWhoseSnapshotsNameMakesItsPathTooLong`

**Cost.** None.
