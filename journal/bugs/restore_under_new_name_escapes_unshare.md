# `unshare` missed the trash of a folder that was restored under a new name

**Found by** a model, as tester of the fixes to rights.

**How it showed.** Ann restored a folder under another name, unshared it, and restored a part. The part was open.

**Cause.** Only `mv` told the trash of [a new name](trash_of_renamed_folder_comes_back_open.md).

**Fix.** A restore does too.

**Test.** `AbsentPartsTest.aRestoreUnderANewNameIsFollowedAsAMoveIs`

**Cost.** None.
