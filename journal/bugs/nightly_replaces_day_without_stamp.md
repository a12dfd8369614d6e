# A late file replaced a day that had been stored by hand

**Found by** a model, as tester of jobs and clients.

**How it showed.** The history was loaded with `put`. One late file for an old day made the next night replace that day with it, and exit 0.

**Cause.** The script looked for missing files only in its own stamps.

**Fix.** With no stamp it asks the store what the day has. Emptying the stamp, not removing it, now says that the change is meant. The fix of the twin had left this case as too rare.

**Test.** `NightlyIT.noDayIsDroppedOrLeftStaleInSilence`.

**Cost.** One more listing for each new day. With no stamp, files in folders within the day are compared only as deep as `ls` shows them.
