# A join could clear a drain's mark

**Found by** a model, reading the code as fixer of the store.

**How it showed.** A PC returned just as it was drained. Its record of joining, made before the drain was applied, replaced its description. Nothing was then copied off it, and its own copy counted among the three that make it safe to wipe. Shown with fake peers only.

**Cause.** The mark is kept in the description that a peer's joining replaces.

**Fix.** From level 2 a join keeps the mark. A session that disagrees with the log about it is ended, and screened afresh. At any level, a drain never counts its own PC's copy.

**Test.** `DeparturesTest.aPeerThatJoinsAsItsDrainBeginsStaysDraining`.

**Cost.** Below level 2 such a drain may wait until it is run again.
