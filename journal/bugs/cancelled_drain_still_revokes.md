# A drain that was called off still revoked its PC

**Found by** a model, as tester of the store.

**How it showed.** `peer drain --cancel` succeeded, and the waiting command later said that the PC was safe to wipe.

**Cause.** The command ended with an ordinary revocation.

**Fix.** Its record is refused when applied unless the PC is still being drained. The waiting command exits 1 at its next look.

**Test.** `ReplacedPcIT.aDrainThatIsCalledOffGivesThePcDataAndTasksAgain`.

**Cost.** Of two commands that wait for one drain, the slower exits 1.
