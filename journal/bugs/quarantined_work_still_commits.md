# A quarantined PC's last results were committed

**Found by** a model, as tester of jobs.

**How it showed.** Two PCs were put in quarantine in mid-job. The output had maps of theirs, and `status` did not list it.

**Cause.** Results wait up to 80 ms to share an entry of the log, and the quarantine's record went ahead of them.

**Fix.** From feature level 2, `Quarantine.screen` drops the result of a PC that is in quarantine when the record is applied.

**Test.** `JobsTest.aResultThatFollowsItsPcsQuarantineDoesNotCount`.

**Cost.** None.

**On the way.** Sending the waiting results first was the other choice. One of them could then complete the job, and they are the likeliest to be wrong.
