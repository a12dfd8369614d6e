# A combiner that changed keys lost and doubled records under --pure-map

**Found by** a model, as tester of jobs. The job counted 1,200,345 of 1,200,000 records.

**Cause.** Each floor packed splits in its own way, so its combiner moved other records to the other floor's band. The
hashes that compare floors are taken before the combiner.

**Fix.** A job whose combiner is a script is mapped once, for all bands (`Bands.mapsAlikeEverywhere`). Only the leader's
plans change, and no rule of the log.

**Test.** `FloorsTest.aPureJobWithAScriptForACombinerMapsEachSplitOnce`. It failed on the old code.

**Cost.** Such a job's combined output crosses the trunk.

Combining each split alone, and hashing after that, would keep the option's effect. But a batch ends where memory fills,
so a changed `--memory` would make a kept state look impure.
