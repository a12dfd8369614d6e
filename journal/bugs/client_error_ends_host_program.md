# An error in the Java client ended the program that used it

**Found by** a model, as fixer, by reading.

**Cause.** Its loop halted the process on any error, such as a full heap, as a peer's does.

**Fix.** The client closes instead, and its calls throw an `IOException` that names the error.

**Test.** `EmbeddedClientIT.anErrorInItsLoopClosesTheClientAndSparesTheProgram`.

**Cost.** None.
