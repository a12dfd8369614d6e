# A callback on a program's exit lost its records

**Found by** a model, as tester of the Java API and Streaming. Three tasks each had a line to come from `onExit()`, and
the output had none.

**Cause.** The JDK waits for a program on a pool's thread, in a native call, which passed for an idle pool.

**Fix.** That thread counts as one that may run again, as does any pool's thread that is blocked in the system and not
parked.

**Test.** `IsolationTest.aCallbackThatWaitsForAProgramFailsItsTaskIfItCouldStillWrite`. It failed on the old code.

**Cost.** A task that leaves a program running while its `Emitter` is in a static field now fails.

The first test was one more case in `MistakesTest`, and passed on the old code too, probably because threads of earlier
cases were still there. It needs a new worker.
