# The copy of a shipped file filled a quota for a week

**Found by** a model, as tester of rights.

**How it showed.** After a job had shipped 6 MB, a put of 6 MB was refused under a quota of 10 MB. No command freed the copy.

**Cause.** Job code is kept for seven days, so that it needn't be sent again, and counts as its user's.

**Fix.** Code that no job holds is the first to give way to a quota. Code that a client has just stored or asked for is spared for an hour, or until its job is submitted.

**Test.** `QuotasIT.theCopyOfAFileThatAnEndedJobShippedGivesWayToAPut`

**Cost.** The next job sends it again. The log has one more kind of record.
