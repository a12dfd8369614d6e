# sync --delete trashed a share that wasn't mounted

**Found by** a model, as tester.

**How it showed.** One branch's mount point was an empty folder, and all its files went to the trash.

**Cause.** Only the source as a whole was checked.

**Fix.** A folder that is there but has no data, or had days and has none, is a bad folder. The whole source's test was not reused: it would refuse a day that is exported again in fewer parts with new names. See [A day is one export](../whole-days.md).

**Test.** `BareFoldersIT.anEmptyMountPointRemovesNothing`.

**Cost.** An emptied folder looks just the same, so it must be removed too. Without `--delete`, an empty folder is still taken for a region with nothing new.
