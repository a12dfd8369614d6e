# A small job waited behind a long task, however long

**Found by** tracing [small jobs in the model of the Fleet](../small-jobs.md).

**Cause.** A small job's task is queued behind another job's if that seems about to end. Two guesses were wrong:

- A task's pace was counted from its first report, which can come a second late. At that moment it seemed to have no time left.
- A task that had been queued as short counted as short for ever.

Nothing put a wrong guess right. Slots are taken back only for tasks that have yet to be dealt, and a queued task gets a backup only once another of its phase has finished.

**Fix.** The pace counts from the start that the peer reports. A task that has computed for 2 s is not short. A task that still waits behind one after 1.5 s is given up, and dealt again.
`QueuedTasksTest` and `SpeculatorTest` have the cases.

**Tried first:** a backup for the waiting task. In one seed of five the job still took 167 s, apparently because the backup was queued behind a long task too.
