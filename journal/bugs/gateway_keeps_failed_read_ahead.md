# The gateway kept a failed read-ahead

**Found by** a model, as tester of the clients, by reading.

**How it showed.** A chunk that was read ahead while its holders were away would fail a later request, after they were back.

**Cause.** The cache held the failed fetch.

**Fix.** A fetch that has failed is made again when it is wanted. That was changed in 21ca825e, with no test.

**Test.** `RangeReaderTest.aReadAheadThatFailedFailsNoLaterRead`.

**Cost.** None.
