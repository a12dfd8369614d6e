# Nightly backups never noticed rot

**Found by** a model, as tester of other testers' leads.

**How it showed.** Thirty-one runs exited 0 over a rotted chunk, and the restore failed.

**Cause.** Without `--verify`, a file of the right size was trusted for ever.

**Fix.** Each run reads a thirtieth of the folder in turn, or about 1 GB if that is more. See [the design](../backup-evidence.md).

**Test.** `BackupRunTest.rotInASmallFolderIsMendedTheNextNight` and `aLargeFolderIsReadOnceInThirtyNights`.

**Cost.** By arithmetic, an hour a night for 14 TB at 1 Gb/s. In a large folder, rot can still lie unseen for 29 runs.
