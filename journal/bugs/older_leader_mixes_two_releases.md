# An older leader can still mix two releases' tasks (open)

**Found by** a model, as tester of [the fix for mixed releases](../two-releases.md).

**How it showed.** Three of four PCs were upgraded, and the fourth, a seat, was off. The newer PCs did half of a job. The fourth came back, was elected before it had won a task, and did the other half. No wrong total was shown: that takes input which the releases treat differently.

**Cause.** The newer PCs get the work once no older seat has been heard for a while (10 s then, two minutes now), and their results were revoked only when an older PC's first task won.

**Narrowed.** They are now revoked when the first task is given to an older PC, which is within a second of its return.

**Still open.** The older PC can be elected within that second, or a whole office can go back in mid-job. The older release can't be taught the rule. The one full cure is to run no task on a newer PC until level 2, and so no job at all for up to three days while one old laptop is away. Holding only while an older *seat* is away would close the first case, and stop a small office's jobs for as long as one desktop is off; that has not been tried.

**Test.** `UpgradeTest.anOlderSeatThatComesBackFindsNoWorkOfTheNewerRelease`, expected to fail.
