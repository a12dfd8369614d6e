# An abort deleted a put that a lost history had committed

**Found by** a model, as a tester, by reading the code. The simulator then showed it.

**How it showed.** All seats were put back to a backup from the middle of a put. The put was aborted before the first sweep, and its acknowledged chunks were deleted.

**Cause.** Only garbage that an inventory showed had its tags read first.

**Fix.** So have uncommitted objects that leave the catalogue, and copies that were set aside.

**Test.** `LostHistoriesTest.abortingAPutThatALostHistoryCommittedDeletesNothing`. Copies that were set aside have none.

**Cost.** One round trip before those are deleted.
