# `share` said that a snapshot's folder doesn't exist

**Found by** a model, as tester, by reading.

**Cause.** `Rights.report` knew a snapshot only by its top.

**Fix.** Any path in it shows the snapshot's rights, which hold for all of it.

**Test.** `ClosuresTest.theRightsToAPartOfASnapshotAreThoseToAllOfIt`

**Cost.** None.
