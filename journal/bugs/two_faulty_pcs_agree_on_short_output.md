# Two faulty PCs could agree on a short output

**Found by** a model, as tester, by reading. A model, as fixer, showed it in the simulator.

**How it showed.** Sound PCs lack an optional `python2`, and others the needed `python3`, so each output has one doubt. The job committed without some records.

**Cause.** With no PC that had fewer doubts, any two were enough for a task. A shorter output also replaced a longer one as the measure for the next. And all digits were blanked, so those two doubts were the same.

**Fix.** [One verdict](../disturbed-tasks.md#the-leaders-rule): each new set of doubts is surveyed on one task, the longest output is kept, and digits that end a name are kept. A new leader gives PCs that are away a nap's time to return.

**Test.** `FaultyPcsTest.throughNapsAndChangesOfLeader`, and `SecondOpinionsTest`.

**Cost.** A script with a doubt on every PC runs its first tasks up to ten times, where it ran them twice. So do all tasks whose doubts name their records in words. A random map with doubts runs once more.

**Left.** Outputs with the very same doubts and as many records can't be told from a random map's. Nor is a PC caught whose doubts are worded as those that ten PCs found harmless in another task.
