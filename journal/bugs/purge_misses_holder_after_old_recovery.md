# A purge missed a holder after a recovery from before the upgrade

**Found by** a model, while fixing [the general case](purged_file_returns_after_recovery.md).

**How it showed.** In the simulator, a catalogue of feature level 1 was recovered in an upgraded office, and a file was purged with one holder off. That copy stayed.

**Cause.** Files from before level 2 have no commit number, so their tags name the lost history's first era, which this catalogue never had.

**Fix.** The catalogue remembers the objects of such a file when it is purged, and no tag outweighs that. Deleting on the tag alone was rejected: it could be of a later file, under a lease number that restored seats have used again.

**Test.** `LostHistoriesTest.aPurgeAfterARecoveryFromBeforeAnUpgradeReachesAnAbsentHolder`.

**Cost.** A seat keeps 8 to 20 bytes for each chunk that an earlier release stored and that has been purged, of the 300 that the purge frees.
