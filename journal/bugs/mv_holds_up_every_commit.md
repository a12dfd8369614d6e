# One `mv` held up every put and job for half a minute

**Found by** a model, as tester of 0.3.0, on real processes.

**How it showed.** Four PCs held 1,500 puts, and a sync took 15 ms. After a move of their folder, a small put of another name took 32 s.

**Cause.** A move gives each file a new tag. Each holder then rewrote every file that had an old one, with two syncs each, before it took the next commit's batch.

**Fix.** `TagStore` answers a batch once its own file is synced. It tidies old files only while no batch waits. The slowest put of the same run now takes 1.5 s.

**Test.** `TagStoreTest.aBatchGoesAheadOfTheTidyingAfterAMove`.

**Cost.** A tag that was replaced or dropped stays on the disk, sealed, a little longer.
