# Maps ran again for runs that no reduce needed

**Found by** a model, as tester of jobs.

**How it showed.** One floor finished its band and went home. When a PC of the other floor left, 4 of 36 finished maps ran again, all for the finished band.

**Cause.** `LostOutputs` knew needs by map, not by band, and a departure marked every lost map as needed.

**Fix.** Needs are kept by band. A departure makes only the bands with unreduced ranges needed, and only a needed run counts as missing.

**Test.** `NeedlessRerunsTest.outputThatOnlyAFinishedBandNeededIsNotMadeAgain`.

**Cost.** None.

**On the way.** The test and the tester's script both still showed reruns after the fix, which looked like a second cause. It was [the new rule for commits](job_commits_output_already_gone.md): the three PCs that left also held every copy of a finished part, so that reduce rightly ran again, and needed the runs. The test now picks three PCs that hold no whole part. The script picks blindly, and so fails when chance gives it such a three.
