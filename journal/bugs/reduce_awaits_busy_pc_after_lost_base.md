# A reduce waited for a busy PC after its base was lost

**Found by** a model, as tester of jobs.

**How it showed.** With its maps done again, a job stood beside seven idle PCs for as long as another job's task ran on the eighth.

**Cause.** Each attempt that gave up on the base tripled the wait for an untried PC, with no limit.

**Fix.** Only failures that count against the job lengthen that wait, and to two minutes at most. See [the rule for waits](../lasting-obstacles.md).

**Test.** `LastingObstaclesTest.aReduceThatGaveUpEverywhereElseDoesNotWaitForABusyPc`.

**Cost.** None known.

**What failed, or was passed over.** Keeping a reduce from starting while its base is away would mean scanning bases at every offer of a slot.
