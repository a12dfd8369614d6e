# Two submits at once with one token both ran

**Found by** a model, as tester of the core.

**How it showed.** Two submits with one token and different outputs arrived within one commit. Both exited 0.

**Cause.** Each was decided before the other had been applied.

**Fix.** Submits are decided behind the barrier: see [deciding in turn](../deciding-in-turn.md).

**Test.** `JobsTest.ofTwoSubmitsAtOnceWithOneTokenOneIsAdmitted` and `ManyJobsTest.ofTwoSubmitsAtOnceWithOneTokenOneIsRefused`.

**Cost.** Each submit takes a commit of its own.
