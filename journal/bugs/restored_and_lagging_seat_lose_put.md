# A restored seat and one that had been off undid a put

**Found by** a model, as tester of suspected faults. They led before the others started, `ls` left the file out, and recovery took their side.

**Cause.** Any log voted after 1.2 s without a leader.

**Fix.** A log that is a copy waits for a leader, or for all the other seats. After a restore from a disk image the wrong `ls` remains possible, but the put is kept: [When history is a tree](../branches.md).

**Test.** `BranchesTest.aLogFromABackupMakesNoMajorityWithOneThatWasOff`, and `RestoresTest`.

**Cost.** If a majority needs the restored seat and another is gone for good, it takes `admin recover`.
