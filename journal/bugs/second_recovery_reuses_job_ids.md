# Two recoveries gave out the same job numbers

**Found by** a model, as tester of operations.

**How it showed.** One catalogue was recovered twice. A command from the first history woke in the second, followed a colleague's job of the same number, and reported success.

**Cause.** A recovery skipped exactly a million numbers. [The fix for objects' ids](second_recovery_reuses_ids.md) had left that alone.

**Fix.** It skips from one to 100,000 millions, at random.

**Test.** `AdmissionTest.twoRecoveriesOfOneCopyNumberTheirJobsApart`.

**Cost.** Job numbers have up to 12 digits after a recovery. Two recoveries still agree once in 100,000.
