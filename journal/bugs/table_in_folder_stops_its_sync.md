# A table or a view in a synced folder stopped its sync

**Found by** a model, as tester of tables.

**How it showed.** Every sync with a new undated file failed with "was changed in the store meanwhile; sync again".

**Cause.** The list that a sync compares with leaves out a table's files, and the commit's check counted them.

**Fix.** `Days` passes over tables.

**Test.** `FoldersInFoldersTest.aTableIsNoneOfASyncedFoldersFiles`.

**Cost.** None.
