# fsck said nothing of a trashed file whose copies differ

**Found by** a model, as tester of the day's fixes.

**How it showed.** It exited 0, although it had seen the difference.

**Cause.** The fix for [copies that fail their seal](copy_that_fails_its_seal_counts.md) reported only files that it could open by name.

**Fix.** Those in the trash are reported too. `fsck` doesn't mend them.

**Test.** `CopiesIT`.

**Cost.** None.
