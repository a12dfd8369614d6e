# Copies on a dead disk counted for good

**Found by** a model, as tester of the store. Five file systems were shut down in turn under running peers. Nothing was
repaired, the file was lost, and `fsck` exited 0.

**Cause.** A failure to open a file was taken to say nothing, however often it came. It also ended the check of all that
peer's other copies.

**Fix.** Such a copy is set aside like a damaged one. Each second a peer opens its disk's label, and checks every copy
if that fails twice. A copy that stays unreadable has eight others checked, so the search spreads as far as the fault.
See [Reading before giving up](../sound-copies.md).

**Test.** `DiskFaultsTest.aDiskThatDiesGivesUpItsCopiesUnasked` and `oneUnreadableCopyLeadsToTheOthers`. Both fail with
the fix taken out.

**Cost.** A peer that runs out of file descriptors for seconds can start needless repairs. A disk that hangs without an
error is not covered: its copies are never called sound, but still count.
