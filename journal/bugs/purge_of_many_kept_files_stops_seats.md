# Purging many files that a state held stopped every seat

**Found by** a model, as tester of the coordinator's survival.

**How it showed.** `rm --purge` of 30,000 files stopped the office for minutes, and again after a restart.

**Cause.** Each file walked the whole tree, and parsed and copied every state, even once its runs had gone.

**Fix.** From feature level 2, a removal, an emptying or an expiry tells the states once. At any level, a file whose runs have gone is passed over, which also shortens the replay of old logs.

**Test.** `KeptStatesTest`. In the tester's case a read during the purge now took 1 s.

**Cost.** None.

**On the way.** Each rewrite raises the state's revision, which is in snapshots, so old records can't be swept together.
