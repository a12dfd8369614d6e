# A folder comes back to the wrong owner

**Found by** a model, as tester of the [tags](../tags.md), on real processes.

**How it showed.** A colleague's file had been moved into a folder. After a recovery the folder was the colleague's.

**Cause.** Tags have no folders' owners, so a folder goes to the owner of its newest file.

**Fix.** A tag [describes the folders above its file](../rings.md). Those above something in the trash may be gone, so they are made as shared ones.

**Test.** `RecoveredFoldersTest.aFolderComesBackToItsOwner`.

**Cost.** About 40 bytes and a name for each folder, in each file's first tag.
