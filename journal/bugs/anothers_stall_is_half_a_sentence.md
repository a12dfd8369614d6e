# Another user's stall was half a sentence

**Found by** a model, as tester of the dashboard.

**How it showed.** "waiting for 2 chunks of ;".

**Cause.** The leader withholds the files' names, and the text expected some.

**Fix.** The clause is left out.

**Test.** `JobReportsTest.aStallWhoseFilesAreWithheldIsAWholeSentence`.

**Cost.** None.
