# A purged file comes back

**Found by** a model, as tester of the [tags](../tags.md), on real processes.

**How it showed.** A lost history had renamed a file. After the recovery it was purged, with one holder off. That copy stayed, and the next `admin recover` brought it back.

**Cause.** The holder's tag is of the lost history, so its object is doubted and kept, though this catalogue purged it.

**Fix.** A tag carries the era of its file's commit, not of its sealing. A history that has the commit knows the object, whoever sealed the tag. A file from before feature level 2 counts as of the first era, and [needs more](purge_misses_holder_after_old_recovery.md).

**Test.** `LostHistoriesTest.aPurgeAfterARecoveryReachesAnAbsentHolder`, and `aPurgeReachesAnAbsentHolderAfterAllSeatsWerePutBackToABackup` for its twin with no recovery.

**Cost.** Each file keeps its commit's number.
