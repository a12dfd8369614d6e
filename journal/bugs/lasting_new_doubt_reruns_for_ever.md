# A doubt that arose in mid-job reran a task without end

**Found by** a model, as tester of the fix before.

**How it showed.** A mapper had a harmless doubt and printed the time. An optional shared file was removed, and each task that had run before then ran for ever.

**Cause.** Every new output was worse than the old one, whose PC was awaited with no bound.

**Fix.** After that PC has had more doubts three times, another that did as well takes its place. If there is none, the new output is judged as in a task that began later, or the job fails if it is shorter (`DoubtedTask.lapse`).

**Test.** `SecondOpinionsTest.aNewDoubtThatLastsEndsTheReruns`.

**Cost.** A random sample may fail its job then.
