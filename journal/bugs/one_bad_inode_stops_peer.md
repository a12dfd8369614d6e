# One bad inode stopped its peer at every start

**Found by** a model, as tester of the store. With one of 20 objects' inodes cleared, the peer never came back.

**Cause.** The start asked for every file's size, and let one failure end it.

**Fix.** That copy is set aside, and the rest are served.

**Test.** `DiskFaultsTest.aFileThatCannotBeExaminedDoesNotStopAStart`. It fails with the fix taken out.

**Cost.** None known.
