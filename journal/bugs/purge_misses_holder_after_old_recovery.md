# A purge misses a holder after a recovery from before the upgrade (open)

**Found by** a model, while fixing [the general case](purged_file_returns_after_recovery.md).

**How it showed.** In the simulator, a catalogue of feature level 1 was recovered in an upgraded office, and a file was purged with one holder off. That copy stayed.

**Cause.** Files from before level 2 have no commit number, so their tags name the lost history's first era, which this catalogue never had.

**Why it is open.** The same tag could be of a file that was committed after the backup, under a lease number that restored seats have used again. Deleting on it would trade this for a loss. Purge the file again when it shows below `/recovered`.

**Test.** `LostHistoriesTest.aPurgeAfterARecoveryFromBeforeAnUpgradeReachesAnAbsentHolder`, expected to fail.
