# A job with one licence counted as filling the office

**Found by** a model, as tester of the core. Shown on real processes.

**How it showed.** Beside a job with `--at-once 1`, one of lower priority got one of three free slots.

**Cause.** A job's demand was its tasks that were left, whatever its cap.

**Fix.** The cap bounds it wherever it is used: in yielding, preemption, repair's share and waking.

**Test.** `LicencesTest.aLicensedJobLeavesTheOtherSlotsToOneOfLowerPriority`.

**Cost.** None.
