# A read-only file came back writable after one load had lacked it

**Found by** a model, as tester of the fixes to rights.

**How it showed.** A folder was shared with `--write`, and one file in it was made read-only with `unshare` and `share`. One `sync --delete` lacked the file, and the next had it. The writer could then replace it.

**Cause.** The folder's note of a missing part left out each name that also had a grant there, as if any grant gave back all that was withheld.

**Fix.** A name is left out only if its grant gives as much as the folder above does.

**Test.** `AbsentPartsTest.aReadOnlyFileDoesNotComeBackWritable`

**Cost.** The file comes back closed to that writer until it is shared again. Noting the grant too was not tried again: [it leaked before](missing_part_loses_grants_and_owner.md).
