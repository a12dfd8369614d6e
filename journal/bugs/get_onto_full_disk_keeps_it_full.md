# A `get` that filled the disk left it full

**Found by** a model, as tester of assumptions.

**How it showed.** `get` exited 1, and its hidden folder stayed.

**Cause.** The folder was renamed before it was deleted, and the longer name needed a block.

**Fix.** Every name in the hidden folder is made, or moved out, under the lock of its deletion, and is refused afterwards. So the folder is no longer renamed first.

**Test.** `DraftTest.deletingADraftNeedsNoNewName`.

**Cost.** None.
