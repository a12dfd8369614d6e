# A kept state gave a removed folder back to its old owner

**Found by** a model, as tester of rights.

**How it showed.** Ann removed a folder that she had given to Bob, while his incremental job ran. Its commit made the folder again as his, and he read what she put there.

**Cause.** Missing folders were made for whoever had the place at the job's start. That had been mended for outputs alone.

**Fix.** Outputs and states both ask `Namespace.endReservation` whose the place is now.

**Test.** `ClosuresTest.aKeptStateGivesNoRemovedFolderBack`, `ClosedPartsTest`

**Cost.** None.
