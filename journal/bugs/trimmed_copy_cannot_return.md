# A PC that holds part of an unfinished put takes back no copy that was trimmed from it

**Found by** seed 50000551 of the simulator, when a model played 1,000 seeds of each range.

**How it showed.** Two minutes after the last fault, a chunk still had four copies of five, and `fsck` called it unprotected. Both PCs that lacked it were up, with room.

**Cause.** A PC takes no copy that was trimmed from it until its disk is known to be rid of the old one. That was known only from an inventory, or when its digest equalled the catalogue's. A PC with a chunk of an open put differs by a known amount, so neither happened until the put ended or expired. Rescues of a last copy were held back in the same way.

**Fix.** A digest that differs by just that amount shows it too (`Reconciler.check`).

**Test.** `ReconcilingTest.aPeerThatHoldsPartOfAnUnfinishedPutTakesBackWhatWasTrimmedFromIt`. The seed passes.

**Cost.** None.

**Wrong turns.** The limit on disk use was suspected first, and then the balance between floors. A print showed that both allowed the copy, and that no PC would take it.
