# Keepers kept a leader's damaged snapshot

**Found by** a model, trying a suspicion from [Comparing the seats](../unsound-pcs.md#comparing-the-seats).

**How it showed.** In the simulator, a bit flipped in the leader just before a snapshot. The leader was outvoted and replaced. A minute later the seats' disks were destroyed, and the recovered catalogue had the damage.

**Cause.** The leader sent each new snapshot to the keepers at once, and the next leader continued their copies until its own next snapshot.

**Fix.** A copy that can be continued is replaced only once an audit, at or after that snapshot, has found another member with the same state.

**Test.** `DamageTest.keepersAreNotSentALeadersDamagedSnapshot`. It failed before the fix.

**Cost.** Keepers' copies are shortened some seconds later.

## New keepers

At first a new keeper, or one that had fallen far behind, was still sent the snapshot at once, since puts may be waiting for it. A model, as fixer of the seats, showed the same damage that way: the test's second case.

**Fix.** Choosing a snapshot for a keeper starts an audit at once, unless one has begun since that snapshot, and the first piece waits for it. Clients wait for such a keeper as for a slow one.

**Cost.** A put that needs a new keeper waits for a beat and a digest, about 0.2 s in a small office. Each reign or snapshot can cost one more digest.

**Limit.** If no member agrees with the leader for 5 s, and it isn't outvoted, the snapshot is sent anyway: nothing shows that another is better, and puts would wait for ever. `DamageTest.newKeepersGetCopiesEvenFromSeatsThatAllDiffer` has that.

**Rejected.** Replacing every copy after each election would send twelve snapshots a time, and leave the damaged ones in place meanwhile.
