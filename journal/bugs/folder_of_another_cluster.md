# One PC with an earlier cluster's folder stopped the new cluster

**Found by** a model, as tester of the operator's tools. After the next restart nobody found a leader.

**Cause.** Its `directory` spread the other cluster's term and newest commit.

**Fix.** Such a folder is [refused](moved_pc_keeps_old_objects.md). A join also deletes the directory and the seat's
log, and a directory's file names its cluster, which covers a client's too.

**Test.** `UsedFolderIT`, and `DirectoryFileTest.whatAnotherClusterLeftIsIgnored`, which fails with the fix taken out.

**Cost.** None known.
