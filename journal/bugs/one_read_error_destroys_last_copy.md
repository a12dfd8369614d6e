# One failed read destroyed a sound last copy

**Found by** a model, as tester of faults reported in similar systems. One EIO for each object during `fsck` left none
of 13 on any disk.

**Cause.** That of [a longer outage](passing_read_error_deletes_last_copy.md), with no second reading.

**Fix.** A copy must fail twice in a row before it stops counting, and is kept even then.

**Test.** `DiskFaultsTest.oneFailedReadChangesNothing`. It fails with the fix taken out.

**Cost.** A bad copy is read twice.
