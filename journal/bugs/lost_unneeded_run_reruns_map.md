# Maps ran again for runs that no reduce needed

**Found by** a model, as tester of jobs.

**How it showed.** One floor finished its band and went home. When a PC of the other floor left, 4 of 36 finished maps ran again, all for the finished band.

**Cause.** `LostOutputs` knew needs by map, not by band, and a departure marked every lost map as needed.

**Fix.** Needs are kept by band. A departure makes only the bands with unreduced ranges needed, and only a needed run counts as missing.

**Test.** `NeedlessRerunsTest.outputThatOnlyAFinishedBandNeededIsNotMadeAgain`.

**Cost.** None.

**On the way.** The test and the tester's script both still showed reruns after the fix, which looked like a second cause. It was [the new rule for commits](job_commits_output_already_gone.md): the three PCs that left also held every copy of a finished part, so that reduce rightly ran again, and needed the runs. The test now picks three PCs that hold no whole part. The script picks blindly, and so fails when chance gives it such a three.

**Later.** That chance came from placement: a part kept all three copies on its writer's floor if the output would take the trunk over half a second. The limit is now 10 s, so
PCs of one floor can't take a part of a modest output with them, before the commit or after. That costs such a job up to about 10 s.
`NeedlessRerunsTest.aFloorThatGoesHomeTakesNoFinishedPartOfAModestOutput` shows it. A larger output can still lose a part so. Its reduce is then unfinished again, and maps whose
three holders have all left run again for it, as promised. Crossing before the commit at any size would cost the trunk's time for the whole output, and was not tried.
