# A job that fails at its commit leaves the old output in the trash (open: no time)

**Found by** a model, as the fixer who wrote [the rule for acknowledgements](../confirmations.md).

**How it shows.** Every copy of a part is lost after the commit is logged, and before its tags are written. The job fails, its name holds an output that lacks the part, and the output that it replaced is in the trash. A failed job should leave the name as it was. The failure says where the old output is.

**Cause.** The commit swaps the outputs at once, but the job's end is told only after the tags. Nothing takes the swap back or makes the part again.

**What a fix needs.** Taking the commit back was rejected, since readers and later jobs may have seen it. The new output would have to stay unseen until it has tags, or the job would have to keep what it needs to run the task again. Neither was tried.

**Test.** `ConfirmationsTest.aJobThatFailsForALostPartLeavesTheOutputThatItWouldReplace`, expected to fail. It accepts the old output after a failure, or a whole new one after a commit.
