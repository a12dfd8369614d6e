# A repeated sync exited 0 with its names on two PCs

**Found by** a model, as tester of clients and connectors.

**How it showed.** A full log made `sync` exit 3. Its repeat found the files unchanged and exited 0.

**Cause.** The listing of stored files was an ordinary read.

**Fix.** It waits for three PCs, as a put's commit does. Opening the files as `put --replace` does was rejected: it would fetch every manifest each night, and need the right to read.

**Test.** `SyncDurabilityIT.aRepeatAlsoWaitsUntilThreePcsHaveTheNames`.

**Cost.** A sync with nothing to store now fails too while fewer than three PCs work.
