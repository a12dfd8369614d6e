# A purge between two pages of `fsck` stopped the leader

**Found by** a model, as tester of the operator's tools.

**How it showed.** A page of `fsck` ended inside a kept state, and an input of that state was purged before the next page. The leader halted with `fromIndex(10) > toIndex(0)`. Nothing was lost.

**Cause.** `FilePages` took the file's manifest anew for each page, but kept its place from the last. A kept state's manifest is swapped in place when it loses runs. It is the twin of [trashed_state_crashes_leader](trashed_state_crashes_leader.md).

**Fix.** `FilePages` keeps the manifest that it is in the middle of. That covers opening files too.

**Test.** `KeptStatesTest.orBetweenTwoPagesOfACheck`.

**Cost.** None.
