# A doubt that arose in mid-job reran a task without end

**Found by** a model, as tester of the fix before.

**How it showed.** A mapper had a harmless doubt and printed the time. An optional shared file was removed, and each task that had run before then ran for ever.

**Cause.** Every new output was worse than the old one, whose PC was awaited with no bound.

**Fix.** After that PC has had more doubts three times, another that did as well takes its place. If there is none, the job fails and names the doubts (`DoubtedTask.lapse`).

**Test.** `SecondOpinionsTest.aNewDoubtThatLastsEndsTheReruns`.

**Cost.** A sound job whose output varies fails then, where 0.4.0 commits. Believing the new output [gave a wrong answer](brief_outage_replaces_sound_output.md).
