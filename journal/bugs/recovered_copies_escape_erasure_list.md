# Recovered outputs escaped the list of remainders

**Found by** a model, as tester of the operator's tools.

**How it showed.** After a recovery from tags nothing was said to remain, while an output still gave the erased rows.

**Cause.** An output was known by its folder's job and that job's history, and a tag has neither.

**Fix.** Each file names its source tables in its manifest, which its tag has. A job's file that names none is listed. [The decision](../sources-of-rows.md).

**Test.** `PlantedMarkerTest.doingWhatTheListSaysLeavesNoMarker`, `aJobsFileThatNamesNoSourcesIsUnknownAndAPutsIsNot`

**Cost.** 3 bytes a file, and up to 35 for each source.
