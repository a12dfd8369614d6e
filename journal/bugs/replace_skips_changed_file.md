# `put --replace` kept the old file

**Found by** a model, as tester of the store. Each record ended in its own CRC32C, so every correction left the chunk's
CRC as it was. Three of three replacements exited 0 and stored nothing.

**Cause.** `Comparison` took an equal length and CRC for equal bytes. `put --resume` did the same, guarded only by the
file's times.

**Fix.** A matching CRC now only leads to reading the stored file back and comparing the bytes. A put records 16 bytes
of each chunk's SHA-256 until it commits, and a resumed put goes by those.

**Test.** `CopiesIT.aChangedFileWithTheSameCrcIsReplaced` and
`LeaseTest.aResumedPutSendsAChunkAgainThatChangedButKeptItsCrc`. Both fail with the fix taken out.

**Cost.** An unchanged replacement downloads the file. Every put hashes its bytes once more; that was not timed. A put
that an earlier release began is sent again in full.
