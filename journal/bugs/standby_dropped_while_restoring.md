# No standby could join a catalogue of 23 million objects

**Found by** `bench/coordinator company`.

**How it showed.** Each newcomer fetched 600 MB, restored it, and was at once told that it had been removed. Then it was invited again. Seats that left could never have been replaced.

**Cause.** Restoring is one action, and took 10 to 25 s. The leader gave a silent member 11 s. With that mended, the member still asked to be replaced: it dated the sync of its new log from the start of that action, and so thought its disk stuck.

**Fix.** While a member loads, both limits grow by a second for each 10 MB of the snapshot. So does the leader's wait before it takes another snapshot.

**Test.** `SlowStandbysTest#aNewcomerKeepsItsPlaceWhileItRestoresOrWritesALargeSnapshot`.

**What remains.** The newcomer still loses its session meanwhile, and with it any tasks.
