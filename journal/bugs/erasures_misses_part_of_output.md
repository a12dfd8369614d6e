# A partition's folder escaped the list of remainders

**Found by** a model, as tester of declared tables.

**How it showed.** It was in a snapshot or the trash by itself, and still gave the erased row once the list was empty.

**Cause.** Only an output's top folder named its job.

**Fix.** Each file names its sources. [The decision](../sources-of-rows.md).

**Test.** `PlantedMarkerTest.doingWhatTheListSaysLeavesNoMarker`

**Cost.** The list looks at every file, and not only at folders.
