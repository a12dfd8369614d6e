# An exception in one of a Java job's threads was ignored

**Found by** a model, as tester of scripts and Java jobs.

**How it showed.** A job parsed its records in threads that it waited for. One threw `BadRecordException`, and the job committed the sum of the others, with exit status 0.

**Cause.** Java only prints such an exception, and the engine looked only at threads that were still alive.

**Fix.** `UncaughtExceptions` fails the task with the first exception that ends one of its threads, unless an interrupt caused it. A thread group was rejected, because virtual threads are in none of ours. What a `Future` catches is never uncaught, and the common pool's threads belong to no task: the job must check those, as any Java program must.

**Test.** `MistakesTest.anExceptionThatEndsOneOfItsThreadsFailsTheTaskUnlessItIsAnInterrupt`, which fails without the fix.

**Cost.** A job whose helper thread died harmlessly now fails. It can give that thread a handler of its own.
