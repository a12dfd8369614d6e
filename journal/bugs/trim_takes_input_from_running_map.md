# A spare copy was deleted under a task, which counted as its failure

**Found by** a model, as tester of the core. A lower disk allowance failed running maps, and their input was called
damaged. Output stayed exact.

**Cause.** A task reads its PC's own copy in place, and opens it only when it gets there.

**Fix.** An attempt whose input the store has given up ends with no result, as after a departure, and runs again.

**Test.** `DiskFaultsTest.aCopyThatIsDeletedUnderATaskIsToldFromADamagedOne` covers the store's answer, and fails with
the fix taken out. The attempt's part was shown only on a real cluster.

**Cost.** The attempt's work is still done twice.

**Wrong turns.** A hard link in the task's folder would save that, but would let a confined job write to the store's
file. It was not built.
