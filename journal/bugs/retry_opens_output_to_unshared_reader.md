# A retry opened its output to a reader who had been shut out

**Found by** a model, as tester of rights.

**How it showed.** The input was unshared while a job lay failed. After the retry, that user could read the output.

**Cause.** The output was limited by the readers of the first start, up to 16 hours old.

**Fix.** `LateStarts` works the readers out afresh, and the retry's record carries them. The limits of all starts apply together.

**Test.** `LateStartsTest.itsOutputIsClosedToWhoeverWasShutOutMeanwhile`.

**Cost.** Someone who was given the input only after the submit still can't read the output, until it is shared.
