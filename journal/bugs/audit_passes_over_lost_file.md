# The audit exited 0 after a reader had met a loss

**Found by** a model, as tester of what the code assumes of disks and libraries. Every copy of a chunk was cut short,
and the file was purged before the last check.

**Cause.** A failed read counted as nothing.

**Fix.** A read that finds no sound copy is a violation. The audit removes a file to the trash, and reads it under a
private name before it purges it. Every other removal is a purge of the shared name, as before, just after a reading.

**Test.** `HistoryTest.aLossIsCaughtThoughTheFileIsThenRemoved`, which fails with the fix taken out. The reading before
a purge was shown only on a real cluster.

**Cost.** The audit makes fewer calls a second, and its purges come a moment after the removal.

**Wrong turns.** The first rule alone changed nothing: the reader was still waiting for a copy when the file was purged.
