# A reduce waited for a busy floor beside an idle one

**Found by** a model, as tester of jobs under stress.

**How it showed.** Behind a slow trunk, a reduce waited for as long as a higher priority filled its band's floor.

**Cause.** Crossing was weighed against the mean time of finished reduces, and none had finished.

**Fix.** A range also crosses once its band has run nothing for longer than the crossing takes, and for 3 s at least.

**Test.** `LastingObstaclesTest.aRangeCrossesASlowTrunkWhileAnotherJobFillsItsFloor`.

**Cost.** Such a range's bytes may cross the trunk a second time.
