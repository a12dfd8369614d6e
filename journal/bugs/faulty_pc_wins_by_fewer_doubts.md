# The PC that stopped short won by its fewer doubts

**Found by** a model, as tester of a change.

**How it showed.** One PC lacked a tool, and all lacked an optional logger that the script called for a few records. The job committed with none of its 800 records.

**Cause.** The fix of [the silenced missing tool](silenced_missing_tool_commits_short.md) counts a doubt for each failed start. The faulty PC never reached the logger, so it had one doubt where sound PCs had four.

**Fix.** Two doubted outputs of a task contradict each other if they differ in records and in doubts, and the longer hasn't the fewer doubts. The job then stops, with a message that lists the doubts.

**Test.** `DoubtedOutputsTest.aPcThatStopsShortDoesNotWinByItsFewerDoubts`.

**Cost.** Such a job fails, though some PCs had the right answer. So may one that samples at random and whose doubts vary from run to run.

**Wrong turns.** The tester's cure, to believe the longer output, is wrong when the missing tool is one that removes duplicates. A first draft logged such outputs as failed attempts, and the simulator objected that no attempt had failed.
