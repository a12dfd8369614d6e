# Short outputs counted once the sound PC had left

**Found by** a model, as tester of the fix before.

**How it showed.** One PC of five had the tool that half the files need, and had shown it. Two minutes after it left, the job committed without 200 of 800 records.

**Cause.** PCs that had done easy files were still witnesses, so the one that had done better was no longer awaited.

**Fix.** Once a PC with fewer doubts has given another output for the same task, only such PCs are witnesses.

**Test.** `SecondOpinionsTest.itWaitsIfThatPcIsOnlyAwayThoughOthersDidEasyTasks`.

**Cost.** The job waits for that PC, and names it.
