# Removing a folder deleted its snapshot's parity

**Found by** a model, as tester of the store.

**How it showed.** Under `disk_copies=4.25`, a snapshot whose files were in the trash lost its parity, and then its data with three disks.

**Cause.** A chunk counted as trash if the trash had all its holds. A snapshot shares its files' holds, and takes none.

**Fix.** `TrashedData` passes over files that are in a snapshot, and reads their items again when any snapshot is removed.

**Test.** `TrashedDataTest`, which also compares the index with a recount from the tree, the snapshots and the trash, after each of many seeded changes.

**Cost.** Such data keeps its parity's room.

**Rejected.** Holds for snapshots, which would be millions in one record.
