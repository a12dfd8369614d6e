# A read into a stalled stream can't be ended

**Found by** a model, as tester of the day's fixes.

**How it showed.** Neither an interrupt nor `close()` ended `Deskfarm.read` into a socket that took no more bytes.

**Cause.** A read now [waits for the write that is under way](java_read_writes_after_it_threw.md), and such a stream ignores interrupts.

**Fix.** None is possible without the old bug, which was worse: a read that returns sooner leaves that write to land later. The stream's owner ends the read by closing the stream, as with `InputStream.transferTo`.

**Test.** `OrderedWriterTest.aLaterPiecesFailureWaitsForTheWriteThatIsUnderWay` pins the wait.

**Cost.** As above.
