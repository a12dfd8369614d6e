# A recovery split a table into halves that nothing could read or join

**Found by** a model, as tester of the operator's tools.

**How it showed.** `admin recover` took an older catalogue. A table's later commits came back below `/recovered`, and were counted as files that had come back. Their head listed parts that were still at the old path, so every reader refused it, and `fsck` said nothing. If the lost changes included an erasure, the old version had lost a part too.

**Cause.** Salvage named files, and knew nothing of what a head lists.

**Fix.** A salvage ends with `TableMending`, which gives each table twins of the members that it lacks, from the tree, the trash or a snapshot. `admin recover` and `fsck` name a table that is still not whole, and the way out. See [the design](../recovering-tables.md).

**A twin.** The seeded test found that a table with a head and none of its parts read as one with no rows. It is now refused.

**Test.** `RecoveredTablesTest.everyVersionIsOneThatItHadAndTheLastComesBack`.

**Cost.** A seat's memory for each twin. No object is copied.
