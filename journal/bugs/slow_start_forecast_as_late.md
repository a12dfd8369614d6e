# A job that was slow to start was shown as late

**Found by** a model, as tester of the fix to forecasts.

**How it showed.** A task loaded for 12 s and then reported 1%. Its job of 36 s was forecast at 1,300 s.

**Cause.** [That fix](forecast_forgets_work_before_failover.md) took a pace from a single step, start-up included.

**Fix.** A single step counts only if it reaches a quarter, which bounds the error at four times the start-up.

**Test.** `ProgressRateTest.oneSmallStepAfterASlowStartGivesNoPace`.

**Cost.** In the first quarter of a task, a new leader waits for a second step.
