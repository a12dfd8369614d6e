# Ctrl-C during `get` left part of a tree under the final name

**Found by** a model, as tester of the clients.

**How it showed.** A tree of 20,201 entries appeared with 1,097.

**Cause.** The cleaning at exit renamed the hidden folder away, and the thread that still ran made it again as the parent of its next folder. It then published that.

**Fix.** Every name in the hidden folder is made, or moved out, under the lock of its deletion, and is refused afterwards. So the folder is no longer renamed first.

**Test.** `DraftTest.threadsThatRunOnAfterTheCleaningMakeNothing`, `CommandEdgesIT.anInterruptedGetOfManyFoldersIsWholeOrAbsent`.

**Cost.** None.
