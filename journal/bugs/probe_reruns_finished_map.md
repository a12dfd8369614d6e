# A doubted job runs a finished map again after its PC has left

**Open.** Found by a model, as tester of [the fix that caused it](sound_job_awaits_departed_pc.md).

**How it showed.** A job of three tasks took 249 s and 41 attempts, and ran one finished map again. 0.4.0 takes 7 s, since it sees no doubt.

**Cause.** The only way to have the others try that PC's task is to put its output out.

**Why it stays.** Without it the job waits until that PC is back. A run whose output is only compared, as in the check of a map's purity, would keep the promise. It was not built.

**Test.** `DoubtedOutputsTest.andItsFinishedTaskDoesNotRunAgain`, expected to fail.
