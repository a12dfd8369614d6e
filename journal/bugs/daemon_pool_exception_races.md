# An exception on a pool of daemons raced the end of its task

**Found by** a model, as tester of the day's fixes.

**How it showed.** 4 of 40 jobs committed without the record that had thrown.

**Cause.** A pool counts as terminated before its last thread reaches the handler of uncaught exceptions, and only threads that are no daemons were waited for.

**Fix.** The task waits up to 2 s for any of its threads that is ending.

**Test.** `MistakesTest.anExceptionThatEndsOneOfItsThreadsFailsTheTaskUnlessItIsAnInterrupt`, whose pool is slow to hand the exception over.

**Cost.** One more look at the threads for each task of a job that may start any.
