# The gateway called a restored file unmodified

**Found by** a model, as tester of the clients.

**How it showed.** After `trash restore` of an older file, `If-Modified-Since` got 304.

**Cause.** A file kept the date of its put, so the date of a name could go back.

**Fix.** The date is when the file got its path, and proves nothing if a predecessor may have had it. See [versions of a name](../versions-of-a-name.md).

**Test.** `GatewayReadersIT.aNameThatAnOlderFileHasTakenIsModified`, `DatesTest`.

**Cost.** A file that was named in the same second as a removal, and as an earlier naming, may never get 304 for its own date.
