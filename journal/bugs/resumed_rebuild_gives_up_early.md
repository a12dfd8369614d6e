# A read gave up on a chunk that parity could still rebuild

**Found by** a model, reading [resumed rebuilds](../resuming-rebuilds.md). No release had it, and no wrong bytes were given.

**Cause.** When a term can't be read, the reader asks the leader for a recipe without its holders, whom it looked up in the *first* recipe. If it had resumed with a second, and that one's parity was bad, it found nobody new to avoid, and so asked no more.

**Fix.** It then avoids the peer that reported the failure.

**Test.** `ParityTest.andWithAThirdIfTheSecondProvesToBeLost`, which fails without the fix.
