# `unshare` missed what had left a folder before it was renamed

**Found by** a model, as tester of rights.

**How it showed.** Ann removed a file, renamed its folder, closed that to Bob, and restored the file. Bob read it.

**Cause.** The trash goes by the path that a thing had when it left.

**Fix.** An item also notes where moves have taken that path, and `unshare` goes by both.

**Test.** `AbsentPartsTest.unshareReachesWhatLeftTheFolderUnderItsOldName`

**Cost.** Each `mv` compares one prefix for each item in the trash.

**Left.** A trashed version of a whole folder keeps its parts' old names and rights. Following those would take a log of all moves for as long as the trash is kept.
