# A recovery that gave way shut out the profiles that had met it

**Found by** a model, as tester of the fix for unheard epochs, which caused it.

**How it showed.** After the founder had rejoined the old seats, anyone who had run `ls` meanwhile found no leader. `admin recover` from such a profile didn't refuse, and failed running jobs.

**Cause.** A client saved the epoch, and never goes back to an older one.

**Fix.** A lone epoch's seating says that it is one. A client forgets it when the founder itself has given that log up, and names a leader of an older epoch.

That left a profile shut out for as long as the founder was off. So once its log is gone from its disk, the founder also tells the leader that the epoch is void. The leader tells every peer that it knows, and each keeps the last eight in its directory and repeats them in its answers.

**Tests.** `LoneEpochTest.anEpochThatNobodyUsedGivesWayToOldSeatsThatWork` and `aProfileThatMetAnEpochWhichGaveWayNeedsNoWordFromItsFounder`.

**Cost.** A few bytes in each seating of such an office. If the founder loses power in the moment between giving up its log and saying so, the profile still waits for it.

**Rejected.** A client could follow any working leader of an older epoch while the founder is silent. But the epoch may have been used since, and only the founder knows.
