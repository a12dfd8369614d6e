# A job that was submitted by day was sized for one slot

**Found by** a model, as tester of owners and their PCs.

**How it showed.** A job that was submitted during a pause got 3 reducers in place of 12. By the code, none got over 8, however large.

**Cause.** A job is sized at its submit by the slots present, and a resting PC reports none.

**Fix.** A PC also reports its usual slots, and sizing counts those of resting PCs. Since most PCs may be off altogether, a job also gets a reduce for each 4 GB, however few slots there are.

**Test.** `LargeJobsTest.aJobIsSizedForThePcsThatAreResting` and `aVastInputGetsManyReducersHoweverFewPcsAreOn`.

**Cost.** A job of over 32 GB for each slot gets more reducers than before, unless it names their number.

**What failed, or was passed over.** Counting every absent PC would have changed the size of every job in an office with absences.
