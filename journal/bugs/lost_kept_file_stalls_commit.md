# A lost kept file stalled a commit for good

**Found by** a model, as tester of the core. Shown on real processes.

**How it showed.** The three holders of one map's kept file left while the reduce ran. The job never committed, and named nothing. If they held only a run that had been read, the map ran again for nothing.

**Cause.** The commit waited for all of such a map's objects, while `LostOutputs` missed only its runs.

**Fix.** Both go by one list: what outlasts the job, and the runs that a reduce needs.

**Test.** `LostOutputsTest.soIsAMapsKeptFileButNotARunThatHasBeenRead` hung in 5 seeds of 5 without it. Seeds from 70,000,000 keep files too.

**Cost.** None.
