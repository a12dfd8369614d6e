# A random sample failed for a warning with the time in it

**Found by** a model, as tester of the fix before.

**How it showed.** On PCs that were all alike, a mapper drew a sample and logged "No such file or directory" with a time stamp. The job failed. 0.4.0 commits.

**Cause.** No two attempts had the same doubts, so their different outputs were taken for a conflict.

**Fix.** Doubts are compared without their digits.

**Test.** `SecondOpinionsTest.aRandomSampleMayCarryAWarningWithTheTime`.

**Cost.** A random sample whose warning has random letters still fails.
