# A drain trusted unread copies of unnamed objects

**Found by** a model, as fixer, from a lead. After a recovery, all but one copy of a file that had yet to come back rotted. That one's PC could be drained or revoked.

**Cause.** Only the inventories were counted.

**Fix.** The other copies are read first, as those of named files are.

**Test.** `SalvageTest.noPcIsGivenUpOnTheStrengthOfUnnamedCopiesThatHaveRotted`.

**Cost.** Each disk reads at most five such objects a second, since their sizes aren't known.
