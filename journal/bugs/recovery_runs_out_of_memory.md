# Recovery of a large catalogue ran the founder out of memory

**Found by** a model, as tester of the operator's tools. It failed at every try from about 70% of the limit.

**Cause.** The founder held its running replica, every record parsed, a second replica and then a third.

**Fix.** The freeze stops its seat first, records are parsed one at a time, and the second replica is dropped before the epoch begins.

**Test.** `StoredSeatTest.aRecoveryParsesEachRecordInItsTurn`. The tester's script recovers 400,000 files in 512 MB.

**Cost.** None known.
