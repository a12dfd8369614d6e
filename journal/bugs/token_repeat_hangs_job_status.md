# Repeating a token made `job status` hang while one PC of three was off

**Found by** a model, as tester of the seats' fixes. [The rule of three PCs](../three-pcs.md) had brought it in.

**Cause.** Any record that was answered with a committed job counted as a new commit, which must reach three PCs.

**Fix.** A submit that joins a job no longer counts.

**Test.** `AcknowledgementsTest.aJobIsCalledCommittedOnlyOnceThreePcsHaveHadThat`.

**Cost.** None. While one job's commit does wait for a third PC, so does the status of earlier jobs.
