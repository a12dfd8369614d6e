# The trash gave up parity on a day-old reading

**Found by** a model, as fixer, from a lead. Under `disk_copies=4.25`, a trashed chunk's copies rotted while a holder of its parity was off. On its return that parity was deleted, and the chunk was lost.

**Cause.** A group's verdict was kept for a day, to save reading it again.

**Fix.** It is read again each time.

**Test.** `LessDiskTest.parityThatReturnsLateIsNotGivenUpOnAnOldReading`.

**Cost.** Under a lowered limit, a trashed group may be read once for each of its parity objects, at the pace of readings that can wait.
