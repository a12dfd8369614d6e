# An empty append kept other threads from writing

**Found by** a model, as tester of the Java API and Streaming. A correct job failed after one thread appended an empty
string between lines.

**Cause.** It took the thread's turn, and ended no line that would give it back.

**Fix.** Appending nothing takes no turn.

**Test.** `SharedOutputTest.anEmptyTextBetweenLinesLeavesTheOutputToOtherThreads`. It failed on the old code.

**Cost.** None.
