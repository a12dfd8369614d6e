# Three seconds of read errors destroyed sound last copies

**Found by** a model, as tester of what the code assumes of disks and libraries. A disk gave EIO during `fsck`, and its
peer went from 21 objects to none.

**Cause.** Any error after the open counted as damage, and damaged copies were renamed over one of four names.

**Fix.** A copy that fails is set aside, read again, and counts again if it passes. Only the leader has it deleted. See
[Reading before giving up](../sound-copies.md).

**Test.** `DiskFaultsTest.copiesThatCannotBeReadStopCountingUntilTheyCan` and `copiesThatReadWronglyForAWhileComeBack`.
Both fail with the fix taken out.

**Cost.** A damaged copy takes its room for a minute or more, outside the allowance, and for as long as its object lacks
three sound copies.
