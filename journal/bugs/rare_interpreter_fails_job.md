# A job failed while the one PC with its library was busy

**Found by** a model, as tester of jobs under stress.

**How it showed.** A script's import failed on two of three PCs. The job failed after 15 s if the third was busy, and committed if it was idle.

**Cause.** The task waited only 11 s for the third PC, and then used up its four failures on the other two.

**Fix.** A try that would end the job doesn't go back to a PC that has failed it, until it has waited two minutes for an untried one. `job status` names that PC. See [the rule for waits](../lasting-obstacles.md).

**Test.** `LastingObstaclesTest.aLastTryWaitsTwoMinutesForThePcThatHasYetToTry`.

**Cost.** A broken job in a small, busy office takes two minutes longer to fail. If the able PC is busy for longer, the job still fails, and can be retried.
