# A rerun that was never ordered was counted

**Found by** a model, as reviewer of the journal.

**How it showed.** `finished_maps_rerun` was 1 though the holders had woken in time, and no map ran again.

**Cause.** A rerun is counted in the log before it is ordered, and [may then be dropped](rerun_ordered_after_return.md).

**Fix.** The attempt that raised the count takes it back when it is dropped.

**Test.** `NeedlessRerunsTest.holdersThatWakeWhileTheRerunIsBeingLoggedPreventIt`.

**Cost.** None. If the leader falls in that moment, the count stays too high, which is the safe side.
