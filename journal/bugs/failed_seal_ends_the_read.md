# A get gave up at one copy that failed its seal

**Found by** a model, reading the code as fixer of the store.

**How it showed.** Checksums need no key. A copy that is another object's under the same id, or was altered with care, passes them, and fails only when the reader opens it. The get then called the file damaged, though sound copies were at hand.

**Cause.** Falling over to another holder ended before the chunk was opened.

**Fix.** The reader fetches the piece again, refusing the bytes that failed, and goes on from the frame that it had reached.

**Test.** `ChecksTest.aCopyThatFailsHalfWayIsFinishedFromAnother`, `DiskFaultsTest.aReaderGetsPastCopiesThatOnlyItCanTellAreWrong`.

**Cost.** None unless a seal fails.

**On the way.** Such a copy is still counted, since its holder has no key and takes nobody's word. A task that meets one fails that attempt, as before.
