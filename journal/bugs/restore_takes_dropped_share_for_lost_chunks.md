# A restore took a dropped share for lost chunks

**Found by** a model, as tester of the operator's tools.

**How it showed.** Under `--allow-damaged`, sound files got their names without their chunks, and the restore could not be repeated.

**Cause.** Any missing file counted as lost, though the whole folder was gone.

**Fix.** A chunk is lost only if it fails twice, and the moment's file can be read after each failure. Lost chunks are tried once more before the last step.

**Test.** `BackupFaultsTest.aRestoreCallsNothingLostBecauseTheShareDrops`.

**Cost.** A lost chunk is tried at least four times.
