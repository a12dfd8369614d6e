# The search of a hung disk stopped at a copy that was being deleted

**Found by** a model, as tester of the fixes to the store.

**How it showed.** Files were purged while a disk was being [found hung](hung_disk_keeps_its_copies.md). After 158 s, 39 of its 60 copies still counted.

**Cause.** The unlinking hung with the object's lock, and the one thread that searches the disk waited for that lock.

**Fix.** That thread waits a second at most for any lock, and no check waits for a copy that is no longer held.

**Test.** `HungDiskTest.aDeleteThatHangsTooDoesNotStopTheSearch`. The tester's script and its control hold.

**Cost.** None.
