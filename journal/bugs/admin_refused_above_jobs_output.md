# An administrator couldn't write beside a running job's output

**Found by** a model, as tester of the day's fixes to requests.

**How it showed.** While an analyst's job was about to make `/results/ann`, an administrator's put of `/results/readme` was refused. No release had the bug.

**Cause.** The rule that keeps such folders for the job's owner compared only names, and not roles.

**Fix.** A folder that a job will make counts as its owner's already. An administrator may write in it, and what is written belongs to that owner, as it would if the folder existed.

**Test.** `NamesTest.whatAnAdministratorMakesBesideAJobsOutputIsItsOwners`.

**Cost.** None.
