# `trash empty` exited 0 and discarded nothing

**Found by** a model, as tester of the clients.

**How it showed.** For a file in a removed folder, a pattern or another user's things, it exited 0 and the file could still be restored.

**Cause.** Nothing refused an empty match.

**Fix.** From feature level 2 that is refused, but for the whole trash. The message names the folder that the file went with.

**Test.** `NamesTest.emptyingWhatTheTrashDoesNotHoldIsRefused`, and `CommandEdgesIT`.

**Cost.** A script that empties a name twice gets exit status 1 the second time.
