# A spared snapshot could be restored once its table had left

**Found by** a model, as tester of the fixes to erasure and recovery.

**How it showed.** A table was moved aside and restored from a snapshot, which a later erasure spared. Once the table was removed or moved, the snapshot could be restored, erased rows and all.

**Cause.** The fix that gave copies their own branches. With no table in its place, a snapshot was compared only with its own branch, and the restored table was on another.

**Fix.** A spared version must have had the erasures of every branch to be restored. The moved table still can't release it until it is moved back, which is a known issue. See [the design](../erasing-what-was-named.md).

**Test.** `ErasedVersionsTest.aSparedSnapshotIsNotRestoredOnceItsRestoredTableHasLeft`.

**Cost.** An erasure from a copy also bars the restore of a spared snapshot.
