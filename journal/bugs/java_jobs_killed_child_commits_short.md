# A Java task's program was killed for memory unnoticed

**Found by** a model, as tester of scripts.

**How it showed.** A Java job ran `sh -c 'model | sort'`. The model was killed, and the job committed short.

**Cause.** Only `ScriptRun` compared the count of kills.

**Fix.** The check is now made for every task that ran a program. See [the one verdict](../disturbed-tasks.md).

**Test.** `DisturbancesTest.aKillForMemoryOrANapCountsOnlyIfAProgramRan`.

**Cost.** `stream --local` has no worker, and so no longer makes the check.
