# Six drains at once never ended

**Found by** a model, as tester of the store. All six PCs held a job's code.

**Cause.** The catalogue lists eight holders, which left two places for the three copies that a drain waits for.

**Fix.** From feature level 2, a new copy takes a draining holder's place in a full list.

**Test.** `DeparturesTest.allSixHoldersOfAJobsCodeCanBeDrainedAtOnce`. It fails with the fix taken out.

**Cost.** The displaced peer's drain no longer waits for that object; the other seven holders still have it.
