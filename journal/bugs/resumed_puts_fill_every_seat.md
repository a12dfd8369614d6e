# Resuming a large put filled every seat

**Found by** a model, as tester of the coordinator's survival.

**How it showed.** After ten resumes of 150,000 files and a snapshot, no seat could start.

**Cause.** Each resume's answer listed every chunk so far, and answers are remembered.

**Fix.** From feature level 2 the client reads a longer list than 16 in pages. Remembered answers are weighed, and have 16 MB in all. See [weighing requests](../weighing-requests.md).

**Test.** `LargePutsTest.resumingLeavesNoListOfChunksInTheSeats` and `AnswersTest.largeAnswersAreDroppedBeforeTheyFillASeat`.

**Cost.** A client of the last release that resumes such a put sends it all again.
