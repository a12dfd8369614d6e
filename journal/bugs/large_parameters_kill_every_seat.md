# Large parameters killed every seat

**Found by** a model, as tester of the coordinator's survival.

**How it showed.** Jobs with a parameter of 5 MB ended seats of 300 MB after 26 runs, and again at each start.

**Cause.** Neither a submit, nor histories, nor the log were weighed.

**Fix.** A submit has 1 MB at most, and all three are weighed: see [weighing requests](../weighing-requests.md).

**Test.** `LargeJobsTest.tooLargeAParameterIsRefusedAndNotLogged` and `historiesAreWeighedAndThoseThatLeftNoOutputGiveWay`.

**Cost.** A larger table must be shipped as a file.

**On the way.** Weighing alone would have shut the office: only a new job pushed an old history out, and new jobs would be refused. So histories give way.
