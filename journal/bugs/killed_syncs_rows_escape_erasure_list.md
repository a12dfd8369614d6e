# A killed sync's rows escaped the list of remainders

**Found by** a model, as tester of admitted and suspected bugs.

**How it showed.** Its chunks stayed on three PCs for a day, and nothing was said to remain.

**Cause.** Staged files were found by their names, and an unfinished put has none.

**Fix.** Unfinished puts into the table's staging folders are listed, and `rm --purge` of that name gives them up.

**Test.** `PlantedMarkerTest.aKilledSyncIsListedUntilItIsPurged`

**Cost.** None.
