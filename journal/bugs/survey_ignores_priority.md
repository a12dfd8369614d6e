# An urgent job waits for a survey that runs at normal priority

**Found by** a model, as tester of [the fix that exposed it](old_verdict_hides_total.md).

**How it showed.** While a `high` job had every slot, a job of priority 2 on a file from 0.4.0 had not even been submitted after 75 s. Its survey had made no progress.

**Cause.** `SurveyJob` knew nothing of the job that waited for it. A query's survey had the same fault.

**Fix.** The survey has that job's or query's priority.

**Test.** `OldVerdictsIT.aSurveyHasThePriorityOfTheJobOrQueryThatWaitsForIt`.

**Cost.** None. The same tester showed a cost that stays: each `--input` has its own survey, one after another, so a reader's job of 3.7 s on six days took 39 s. One `describe` by the owner ends that.

**Wrong turns.** The survey doesn't take the job's deadline. Its commit would count as a job with a deadline having committed, and so silence the alert for a missed night.
