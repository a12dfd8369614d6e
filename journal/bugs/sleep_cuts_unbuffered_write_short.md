# A PC's sleep cut a script's write short

**Found by** a model, as tester of scripts.

**How it showed.** A `python3 -u` mapper was stopped for 10 s while it printed. The job committed without the rest of that write.

**Cause.** Freezing ends a waiting write with a short count, which unbuffered Python ignores.

**Fix.** If the worker was frozen, the run is void and is repeated. If only a program was seen stopped, the output is doubted. See [the one verdict](../disturbed-tasks.md).

**Test.** `DisturbancesTest.aScriptRunsAgainIfItsWorkerWasFrozen`.

**Cost.** A task with programs loses its work at each sleep.

**Left.** Only SIGSTOP was tried, not a real suspend. A stop of a program alone that lasts under 200 ms can be missed.
