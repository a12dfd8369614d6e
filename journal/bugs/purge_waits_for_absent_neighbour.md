# A purge waited for another file's absent holders

**Found by** a model, as tester of the store. After 45 s the purged file was still on four present PCs.

**Cause.** A dead chunk stays while its group's parity may be needed for a survivor.

**Fix.** Repair rebuilds such a survivor, after which the group is planned again. If too few blocks are present for
that, the purge still waits.

**Test.** `ComingAndGoingTest.aPurgedFileLeavesThePresentPcsWhileItsNeighboursHoldersAreAway`. It fails with the fix
taken out.

**Cost.** A purge by day can start rebuilds.
