# A restore opened a closed part that was missing

**Found by** a model, as tester of rights.

**How it showed.** One replacement lacked a closed part. Ann restored one of its files, and the next full load was open to Bob.

**Cause.** The restore made the folder again, which closed it and used up its note. It then overwrote the folder's rights with the closures that the file had when it left.

**Fix.** It adds those to the folder's.

**Test.** `ClosuresTest.aRestoreIntoAMissingPartLeavesItClosed`, `ClosedPartsTest`

**Cost.** None.
