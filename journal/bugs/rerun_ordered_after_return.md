# A finished map was ordered again after its holder had come back

**Found by** the fault simulator's check of the fourth promise.

**How it showed.** All three holders of a run were down. One came back, and repair copied the run from it. The map then ran again.

**Cause.** A rerun is counted in the log before it is ordered. The log was slow, and the order went out without a second look.

**Fix.** The leader looks again once the record is applied, and drops the attempt if the output is in reach.

**Test.** `NeedlessRerunsTest.holdersThatWakeWhileTheRerunIsBeingLoggedPreventIt`.

**Cost.** None. `finished_maps_rerun` still counts such a rerun, as it does one that is given up half-way.
