# A task's own copy of a shipped file could be emptied unnoticed

**Found by** a model, as tester of the known issues and reports. A table of rates was emptied from outside while the
mapper ran, and the job committed 0 for 800.

**Cause.** Only the worker's shared copy was checked, because a task may change its own.

**Fix.** `OwnCopies` compares the copies after each script and each Java task. If one was changed, emptied or removed,
the task runs again in a worker of its own. The same change twice is the job's habit, and is accepted from then on;
another one blames the PC.

**Test.** `WorkersTest.aTaskWhoseOwnCopyMetAnAccidentRunsAgain` and
`aJobThatAlwaysChangesItsCopyRunsOnlyOneTaskTwiceAndIsStillGuarded`. Both failed on the old code.

**Cost.** A job that edits or unzips its copy runs its first tasks twice on each PC.

An accident that repeats, and spares the shared copy, still passes, as does one of the same kind as the job's habit.
Read-only copies would close that, and break `gunzip table.gz`. While there we saw that a second run and a fold both
took the upper half of an attempt's object ids; a second run now starts at a quarter. No test shows that clash.
