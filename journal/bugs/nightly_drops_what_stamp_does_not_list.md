# The nightly script dropped a file that had been added to a day with `put`

**Found by** a model, as tester of the fixes to clients.

**How it showed.** The next night replaced the day with its local folder, and reported 111 for 9,111 with exit status 0.

**Cause.** The script asked the store what a day has only if it had no stamp.

**Fix.** It always compares the folder with both. Only a file that the script itself stored can leave the newest day without a question. This was the third fix of one check; asking the store from the start would have covered all three.

**Test.** `NightlyIT.noDayIsDroppedOrLeftStaleInSilence`.

**Cost.** One more listing for each day that is put.
