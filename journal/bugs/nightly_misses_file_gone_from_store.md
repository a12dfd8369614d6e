# The nightly script missed one file gone from an old day

**Found by** a model, as tester of the fix to the nightly script.

**How it showed.** A day's folder was cleared from the PC, and one of its two files was then removed from the store. The next night exited 0 with 113 for 133.

**Cause.** [The first fix](nightly_skips_day_missing_from_store.md) asked of such a day only that it had some file, and took the rest as meant.

**Fix.** Every size and name in a stamp must be in the store's listing, which is fetched once for all days.

**Test.** `NightlyIT.noDayIsDroppedOrLeftStaleInSilence`

**Cost.** An old day that is corrected in the store by hand needs its stamp removed.
