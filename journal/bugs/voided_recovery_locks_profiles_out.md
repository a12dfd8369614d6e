# A recovery that gave way shut out the profiles that had met it

**Found by** a model, as tester of the fix for unheard epochs, which caused it.

**How it showed.** After the founder had rejoined the old seats, anyone who had run `ls` meanwhile found no leader. `admin recover` from such a profile didn't refuse, and failed running jobs.

**Cause.** A client saved the epoch, and never goes back to an older one.

**Fix.** A lone epoch's seating says that it is one. A client forgets it when the founder itself has given that log up, and names a leader of an older epoch.

**Test.** `LoneEpochTest.anEpochThatNobodyUsedGivesWayToOldSeatsThatWork`.

**Cost.** Not cured while the founder is off: the profile's `.peers` file must then be deleted.
