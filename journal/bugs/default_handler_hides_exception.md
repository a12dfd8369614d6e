# A job's default handler hid its threads' exceptions

**Found by** a model, as tester of the day's fixes.

**How it showed.** A job that called `Thread.setDefaultUncaughtExceptionHandler` in order to log committed without a dead thread's records.

**Cause.** Its handler replaced [the engine's](thread_that_throws_is_ignored.md).

**Fix.** The engine's goes first again once the job is constructed and set up, and passes each exception on.

Three ways remain by which a job catches an exception itself, just as with `try`: a handler that it gives a thread, a default one that it sets in the middle of its work, and a scheduled pool, which keeps what `execute` threw in a `Future` that it gives to nobody. Nothing reaches the engine there, and the same code gives the same answer outside deskfarm. The manual names them.

**Test.** `MistakesTest.aDefaultHandlerThatTheJobSetsUpHidesNoException`. `aJobThatCatchesItsThreadsExceptionsGivesAPlainProgramsLines` runs the same code as a `main` in a JVM of its own, and [gets the same lines](../one-pc.md).

**Cost.** None.
