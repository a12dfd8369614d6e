# `unshare` missed what had left a folder before it was renamed

**Found by** a model, as tester of rights.

**How it showed.** Ann removed a file, renamed its folder, closed that to Bob, and restored the file. Bob read it.

**Cause.** The trash goes by the path that a thing had when it left.

**Fix.** An item also notes where moves have taken that path, and those of folders in it (`LaterMoves`), and `unshare` goes by both.

**Test.** `AbsentPartsTest.unshareReachesWhatLeftTheFolderUnderItsOldName`, `andThePartInAnEarlierVersionOfTheFolderAbove`

**Cost.** Each `mv` compares two prefixes for each item in the trash.

**On the way.** The first fix followed only the item's own path, and so missed a renamed part inside an earlier version of the whole folder. Single files inside an item are not followed: moving them one by one would cost the square of their number.
