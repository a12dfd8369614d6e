# Keepers kept a leader's damaged snapshot

**Found by** a model, trying a suspicion from [Comparing the seats](../unsound-pcs.md#comparing-the-seats).

**How it showed.** In the simulator, a bit flipped in the leader just before a snapshot. The leader was outvoted and replaced. A minute later the seats' disks were destroyed, and the recovered catalogue had the damage.

**Cause.** The leader sent each new snapshot to the keepers at once, and the next leader continued their copies until its own next snapshot.

**Fix.** A copy that can be continued is replaced only once an audit, at or after that snapshot, has found another member with the same state.

**Test.** `DamageTest.keepersAreNotSentALeadersDamagedSnapshot`. It failed before the fix.

**Cost.** Keepers' copies are shortened some seconds later.

**What remains.** A new keeper, or one that has fallen far behind, is sent the snapshot at once, since puts may be waiting for it.
