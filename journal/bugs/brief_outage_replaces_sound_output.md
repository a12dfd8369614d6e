# An output that was made while a shared file was away replaced a sound one

**Found by** a model, as tester of [the fix that caused it](lasting_new_doubt_reruns_for_ever.md).

**How it showed.** A mapper with one harmless doubt read a shared file of rates, which was away for 20 s after the task's first run. The job committed 0 for 300.

**Cause.** After three runs with more doubts, an output of as many lines was believed, though it differed from the better one.

**Fix.** The job fails there, and names the doubts.

**Test.** `SecondOpinionsTest.aNewDoubtThatLastsEndsTheReruns`, whose first case had required the wrong answer.

**Cost.** Such a job fails where waiting might have cured it.
