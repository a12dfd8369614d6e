# A random mapper failed because a shell named its folder

**Found by** a model, as tester. 0.4.0 commits this job.

**How it showed.** A shell mapper with random keys tried an optional tool that no PC had. The job failed: "PCs give different outputs for one task".

**Cause.** A shell begins its complaint with the script's path, which holds a folder that each attempt draws at random. So no two had the same doubts, and the random outputs looked like a conflict.

**Fix.** The worker cuts its own folders out of a doubt, and the names of temporary files.

**Test.** `DisturbancesTest.aDoubtNamesNoFolderOfOneAttempt`.

**Left.** A random map whose complaints have random words of its own still fails, and the error quotes them.
