# A Python function's program was killed for memory unnoticed

**Found by** a model, as tester of the clients.

**How it showed.** A function of `farm.map` ran a pipeline whose first program was killed, and the call returned a short count.

**Cause.** As [for Java](java_jobs_killed_child_commits_short.md).

**Fix.** The same check, which was already written when this was reported. See [the one verdict](../disturbed-tasks.md).

**Test.** `DisturbancesTest.aKillForMemoryOrANapCountsOnlyIfAProgramRan`. Only the tester's script tries it with Python.

**Cost.** A function also runs again if its PC slept.
