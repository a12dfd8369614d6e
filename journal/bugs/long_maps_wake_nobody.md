# Long maps woke nobody

**Found by** a model, as tester of owners and their PCs.

**How it showed.** A job of 600 maps and one reducer, with 50 minutes to go, had no PC called.

**Cause.** `Waker` calls no more slots than a job has splits and ranges, and the status had its splits only after the commit. The waker's tests made up their own status, and so missed it.

**Fix.** A running job's status has its splits.

**Test.** `LargeJobsTest.aRunningJobTellsItsSplits`.

**Cost.** More PCs are woken, as the manual says they are.
