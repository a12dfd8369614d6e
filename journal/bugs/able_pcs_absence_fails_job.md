# A job failed because the only PC that could run it was away

**Found by** a model, as fixer of an earlier bug. Shown in the simulator.

**How it showed.** One PC had the interpreter, ran four tasks and left. Three minutes later the others' refusals had ended the job.

**Cause.** [An earlier fix](missing_program_waits_for_ever.md) hoped for any absent PC for two minutes only. A missing library looks like the code's fault, and was never excused.

**Fix.** A PC that has finished a task of that kind is awaited until it is lost, drained, revoked or quarantined. `job status` names it, and quotes the others' failure. A failure of the code counts as the PC's lack if that PC has finished no such task, and another has finished one that it failed. A new leader works both out from the log.

**Test.** `LastingObstaclesTest.aJobWaitsForTheOnlyPcThatHasRunItsTasksAndNamesIt` failed in 5 seeds of 5 without it.

**Cost.** If the absent PC can't run the remaining tasks either, the job fails only on its return. Meanwhile the others try again at gaps that grow to 15 minutes.

**Left.** A PC that has yet to run any task of the job proves nothing. It gets two minutes if it is busy, and none if it is away, or every broken job would wait for the morning's absentees. `job retry` covers that case.
