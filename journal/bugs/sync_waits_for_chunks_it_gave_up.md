# sync waited for chunks that it had given up

**Found by** a model, as tester of the store.

**How it showed.** After a bad day was mended, every sync was refused while the PCs with the bad version were off.

**Cause.** The leader required all of a resumed put's chunks to be in reach, those that the commit leaves out too.

**Fix.** It passes over those, as the commit itself does.

**Test.** `SyncDurabilityIT.chunksOfADayThatWasHeldBackAreNotAwaited`.

**Cost.** None.

**What the fix broke.** A refused commit is emptied and then decided once more, and the new look at its files gave a false cause. `DecisionsTest` showed it. A refused record is no longer decided again.
