# A job with a harmless doubt waited for a PC that couldn't run it

**Found by** a model, as tester of a change. One PC lacked the interpreter, and so never gave its opinion.

**Cause.** As for [a busy PC](doubted_job_spins_for_busy_pc.md).

**Fix.** The same.

**Test.** The same.

**Cost.** Such a job takes 30 s longer for each kind of task.
