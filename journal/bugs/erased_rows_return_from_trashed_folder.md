# Erased rows came back with a folder

**Found by** a model, as the tester who checked clients' records against the promises.

**How it showed.** A table had gone to the trash inside its folder. After an erasure, `trash restore` gave its rows back.

**Cause.** The purge looked only at the top of each item, and a restore from the trash had no check.

**Fix.** The table is purged out of any item, which keeps its other files. An item that 0.6.0 left so is refused until `table erase` has been run again.

**Test.** `ErasedVersionsTest.aMovedTablesTrashIsPurgedAlsoOutOfFolders`

**Cost.** Restoring an item that has a table walks all folders.
