# A `sync` fell silent while its files settled

**Found by** a model, as tester of the clients, by reading.

**How it showed.** No request renewed its lease during `--settle`. After 30 s, full disks or a quota would have ended it as abandoned.

**Cause.** The thread that renews a lease ended with the last chunk.

**Fix.** It runs until the files have been judged and have settled.

**Test.** `SyncIT.aSyncKeepsItsLeaseWhileItsFilesSettle`, which failed before. It counts renewals, and fills no disk.

**Cost.** None.
