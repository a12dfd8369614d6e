# Warnings that vary fail a sound job

**Open: there was no time.** Found by a model, as tester. 0.4.0 commits such a job.

**How it showed.** On PCs that were all alike, a sample missed an optional file for each record that it drew. The job failed with "PCs give different outputs". So did one whose warning and output both had the run's id.

**Cause.** Two outputs that differ in digest and in their doubts' words contradict each other.

**Not built.** Have both PCs run it again. If each words its doubts anew and an output varies too, compare that task's doubts only by number. One PC's variety is not enough, since the other's doubt may be a lasting lack.

**A second way.** A sound job whose output varies also fails if a new harmless doubt arises in mid-job and lasts. That is [the cost of ending its reruns](lasting_new_doubt_reruns_for_ever.md). Believing the new output was tried, and [gave a wrong answer](brief_outage_replaces_sound_output.md). There was no time for another cure. `SecondOpinionsTest.aNewDoubtThatLastsEndsTheReruns` shows the job stop.

**Test.** `SecondOpinionsTest.aRandomSampleMayWarnOfWhatItDrew`, expected to fail.
