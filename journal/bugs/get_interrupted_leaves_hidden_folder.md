# Ctrl-C during `get` left its hidden folder

**Found by** a model, as tester of the clients.

**How it showed.** Five of six interrupted gets of 30,000 files left `.deskfarm-get-*` behind.

**Cause.** The cleaning at exit renamed the hidden folder away, and the thread that still ran made it again as the parent of its next folder.

**Fix.** Every name in the hidden folder is made, or moved out, under the lock of its deletion, and is refused afterwards. So the folder is no longer renamed first. The cleaning is also arranged before the folder is made.

**Test.** `CommandEdgesIT.anInterruptedGetOfManyFilesLeavesNothing`.

**Cost.** None.
