# A damaged copy that small queries met was never replaced

**Found by** a model, as tester under stress.

**How it showed.** Each small query failed on the same rotted copy and became a job, which ran on another holder. The copy still counted.

**Cause.** `DirectHost` dropped the object that the worker had named as damaged.

**Fix.** It has the store check that copy, as an attempt does.

**Test.** `DirectQueriesIT.theDamagedCopyThatASmallQueryMeetsIsGivenUp`.

**Cost.** None.
