# A stuck bit that a small query's worker found put no PC in quarantine

**Found by** a model, as tester under stress, by holding a bit in a worker's memory.

**How it showed.** The memory test found the bit again and again. The PC stayed the first choice for small queries.

**Cause.** Only an attempt's report reached the leader, and a small query has none.

**Fix.** The peer's report has a flag for it. Each new session repeats that until the PC is in quarantine.

**Test.** `BadMemoryTest.aStuckBitThatASmallQueryFindsCountsAlsoWhileThereIsNoLeader`.

**Cost.** One field in `Report`.

**Left.** A small query's failed checksums are not weighed. They count only against a PC's share of one job's attempts, and such a query then runs as a job.
