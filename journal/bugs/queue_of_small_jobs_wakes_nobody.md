# Jobs stood while the PCs that they needed slept

**Found by** a model, as tester of the core. Shown on real processes.

**How it showed.** Twelve jobs of one long task queued for three slots, and nobody was woken. Nor was anybody for a job that only sleeping PCs had the memory for.

**Cause.** The waker compared the largest job's want with all present slots.

**Fix.** For each size of task, largest first, it adds up the wants of the jobs that need at least that, and counts only the PCs that allow it. A want is within `--at-once`.

**Test.** `WakerTest.theJobsWantsAddUpWithinTheirLicences` and `aJobThatNoPresentPcHasTheMemoryForHasOneCalledThatDoes`.

**Cost.** More PCs are woken while several jobs run.
