# A helper thread that was interrupted failed its job

**Found by** a model, as tester of the day's fixes.

**How it showed.** A thread that was reading a channel ended in a wrapped `ClosedByInterruptException`. No release had the bug.

**Cause.** The [check of uncaught exceptions](thread_that_throws_is_ignored.md) knew one exception for an interrupt, at one depth.

**Fix.** It follows the causes, and knows the JDK's four.

**Test.** `MistakesTest.anExceptionThatEndsOneOfItsThreadsFailsTheTaskUnlessItIsAnInterrupt`.

**Cost.** None.
