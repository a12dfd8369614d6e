# A doubted job ran a finished map again after its PC had left

**Found by** a model, as tester of [the fix that caused it](sound_job_awaits_departed_pc.md).

**How it showed.** A job of three tasks took 249 s and 41 attempts, and ran one finished map again. 0.4.0 takes 7 s, since it sees no doubt.

**Cause.** The only way to have the others try that PC's task was to put its output out.

**Fix.** They try it as a probe: the same order, under a name that can't win. The finished output stays, and only the probe's doubts are used. Each PC gets one, in turn, until one matches the winner. So a stand-in that leaves is replaced too; the job used to wait for it.

**Test.** `DoubtedOutputsTest.norIsOneThatOnlyHadEasierInput`, `norIsThePcThatStoodInForIt`, `aProbeOfAMapWithReducersChangesNoAnswer`.

**Cost.** The map's code does run again, as in the check of purity, and the job still waits two minutes for the PC first. A finished reduce is still put out, since only an open range gets its input gathered.
