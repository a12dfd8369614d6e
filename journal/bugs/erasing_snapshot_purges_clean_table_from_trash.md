# Erasing from a snapshot purged a clean table from the trash

**Found by** a model, as the tester who checked clients' records against the promises.

**How it showed.** A table was removed by mistake while an erasure was at work on its snapshot. That job's commit purged it, though it had none of the erased rows.

**Cause.** Each of an erasure's commits purged every version in the trash.

**Fix.** Only the live table's commit purges, and only the versions that lack an erasure.

**Test.** `ErasedVersionsTest.aTableThatIsRemovedWhileItsSnapshotIsErasedFromStaysInTheTrash`

**Cost.** None.
