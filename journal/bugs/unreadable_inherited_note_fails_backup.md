# An unreadable note on old moments failed every backup

**Found by** a model, as tester, by reading. Another, as fixer, showed it with a share that fails reads.

**Cause.** A damaged `inherited` file was written anew, but one that gave a read error failed the command, after its moment had been written.

**Fix.** It counts as damaged. The old moments' checksums are then noted afresh, so damage to them since the last backup goes unseen.

**Test.** `BackupRunTest.anUnreadableNoteOnMomentsOfVersion1FailsNoBackup`, which fails without the fix.
