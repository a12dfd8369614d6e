# A new group read the outputs of an ended one

**Found by** a model, as tester of rights and quotas.

**How it showed.** A group was ended and made again with other members. They read an output of input that only the old members could read.

**Cause.** A group's end removed its grants, but left its name in outputs' limits.

**Fix.** It leaves the limits in the tree, the trash, snapshots and running jobs' reservations. A new group's name is cleared from them too, for what 0.4.0 left.

**Test.** `ClosuresTest.aNewGroupGetsNoOutputOfTheOneThatHadItsName`

**Cost.** If a recovery loses a group and it is added again, its outputs must be shared again.
