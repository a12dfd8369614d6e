# A Java read into a `PipedOutputStream` failed

**Found by** a model, as tester of the day's fixes.

**How it showed.** The pipe's reader got "Write end dead", 10 times of 10. No release had the bug.

**Cause.** The [fix for stalled sockets](java_read_hangs_on_stalled_stream.md) gave each write a thread of its own, and such a pipe watches the thread that last wrote.

**Fix.** One thread makes all of a read's writes, and stays 2 s longer, in which the caller can close the pipe.

**Test.** `InterruptibleOutputTest.aPipesReaderMayRunAheadOfTheWrites`.

**Cost.** None.
