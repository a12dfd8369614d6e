# The risk job waited for a base that nobody could fetch

**Found by** a model, as tester of the leads that earlier testers had left.

**How it showed.** The base's one present holder answered the leader and passed no data. The reduce toured the PCs for ever, while a full run committed.

**Cause.** `BaseReach` asked only whether the store called a run readable.

**Fix.** It also counts the attempts at a range that give up. The base goes after a minute of those on three PCs, or after ten minutes on any. See [the rule for waits](../lasting-obstacles.md).

**Test.** `LastingObstaclesTest.aBaseWhoseHoldersPassNoDataIsGivenUp`.

**Cost.** If the readers are the ill ones, the night is a needless full run.
