# A purge ended the retry of a job on a snapshot

**Found by** a model, as tester of rights.

**How it showed.** A job on a snapshot failed, and the trash was emptied of the live folder's old version. `job retry` said that its input had been purged.

**Cause.** Jobs heard of every file that left the trash, even one that a snapshot had taken over.

**Fix.** For a job that named a snapshot, a file goes only with the last snapshot that has it. A job on the live folder loses its work as before.

**Test.** `PurgedInputTest.aJobOnASnapshotKeepsItsRetryUntilThatIsRemoved`

**Cost.** A job on both a snapshot and a live folder keeps its work while any snapshot has the purged file.
