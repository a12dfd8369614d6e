# A state and its output could overlap under two spellings

**Found by** a model, reading the code.

**How it showed.** In a test, a job was accepted with its state at the folder above its output, with the accent written the other way. Two such paths could also make twin folders.

**Cause.** Only names that exist had their spelling settled.

**Fix.** The two are compared however they are spelt, and the state's new folders take the output's spelling.

**Test.** `OutputNamesTest`

**Cost.** None.
