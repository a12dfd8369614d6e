# `submit` swapped the calling program's output and time zone

**Found by** a model, as tester of the clients.

**How it showed.** Another thread's `System.out` went to standard error for a moment, and the program's time zone was lost for good.

**Cause.** To check a simple job quickly, the client made its own JVM look like a task's.

**Fix.** The library always checks a job in a new JVM, whose class path also has our jar if a loader other than the system's brought it. The command owns its process, and keeps the short cut.

**Test.** `EmbeddedClientIT.aSubmitLeavesTheProgramsZoneAlone`.

**Cost.** A submit from Java starts a JVM, about 0.3 s. That made a tester's script of 590 submits time out, so equal submits of simple code within one second now share an answer.
Keeping the answer for good was the first idea, and is wrong: `setUp` may read the clock, and name its columns after the day.
