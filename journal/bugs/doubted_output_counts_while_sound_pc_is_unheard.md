# A doubted output counted while the only sound PC was busy or away

**Found by** a model, as fixer.

**How it showed.** In simulation, maps counted from PCs that lacked a tool, if the one PC that had it was busy for 30 s, had left, or had been heard only by an earlier leader.

**Cause.** `SecondOpinions` gave up on a PC after a time, and kept what it knew only in memory.

**Fix.** No time ends the wait. A busy PC gives up a slot, one that can't run the job is not awaited, and a new leader learns from the winners. See [the leader's rule](../disturbed-tasks.md#the-leaders-rule).

**Test.** Four tests of `DoubtedOutputsTest`, from `aBusyPcIsAskedSinceItMayHaveWhatTheOthersLack` on.

**Cost.** In an office of up to ten PCs, a harmless doubt may cost another job an attempt on each. A job stalls while all the PCs that had fewer doubts are away.

**Wrong turns.** I first failed the task when those PCs had left. Under a new leader that ended the job within 25 s, and a departure is no failure.
