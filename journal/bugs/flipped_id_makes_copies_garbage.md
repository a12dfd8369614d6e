# One flipped bit in the leader had an object's copies deleted

**Found by** a model, trying a suspicion from [Comparing the seats](../unsound-pcs.md#comparing-the-seats).

**How it showed.** In a test, a bit of one id was flipped in the leader's table. As the holders sent their inventories, their copies were deleted as garbage. It was not tried on real processes.

**Cause.** A deletion waits for another seat to have the same totals, and those were of counts and bytes.

**Fix.** Before it asks for an inventory, the leader checks that peer's ids against their running digest, and stops if they differ. A snapshot would give the flipped id a digest
of its own, so from feature level 2 the totals include all the digests.

**Test.** `ReconcilingTest.aLeaderWithAFlippedIdStopsRatherThanCallItsCopiesGarbage` and `aSnapshotWithAFlippedIdGetsNoSeatToAgreeToADeletion`. Both failed before the fix.

**Cost.** One hash for each object of an inventory.
