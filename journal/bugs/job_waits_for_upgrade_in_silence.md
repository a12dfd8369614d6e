# A job that waited for the newer release named no stall

**Found by** a model, reading the change that keeps such a job from older PCs.

**How it showed.** A job with a new reading option was admitted while the newer release ran the tasks. An older PC then took a seat, and the job stood at "running" with no attempt and no stall.

**Cause.** The planner passed over those PCs, and the status didn't know that rule. `Headway` takes a job with no attempts for one whose wait is told elsewhere.

**Fix.** The status names it. For any twin, a job that starts nothing for two minutes while all PCs are idle says that.

**Test.** `JobStallDetectorTest.aJobThatStartsNothingForNoKnownReasonSaysSo`.
