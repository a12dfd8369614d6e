# A folder comes back to the wrong owner (open)

**Found by** a model, as tester of the [tags](../tags.md), on real processes.

**How it showed.** A colleague's file had been moved into a folder. After a recovery the folder was the colleague's.

**Cause.** Tags have no folders' owners, so a folder goes to the owner of its newest file.

**Fix.** None yet: there was no time.

**Test.** `SalvageTest.aFolderComesBackToItsOwner`, expected to fail.
