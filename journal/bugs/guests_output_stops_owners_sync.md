# A guest's private output stopped the owner's loads

**Found by** a model, as tester of rights.

**How it showed.** A writer left one output of private input in Ann's folder. Each `sync` and `put --replace` of hers was then refused.

**Cause.** A sync needed the right to write to everything in its folder. A put opened all the old files to compare them, and gave up when that was refused. 

**Fix.** A sync passes over guests' outputs that its user can't write to, and is refused only if it brings one of their names. A put that can't open the old files takes their options from the sync's listing, and compares nothing. 

**Test.** `ClosuresTest.aSyncPassesOverAGuestsClosedOutputAndCannotChangeIt`,  `RightsIT.aGuestsClosedOutputStopsNoLoadByTheFoldersOwner`

**Cost.** `sync --delete` leaves such an output in place. A sync's commit compares each file's audience with that of the one before.
