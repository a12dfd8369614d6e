# A missing tool went unnoticed behind `2>/dev/null`

**Found by** a model, as tester of a change.

**How it showed.** The job committed without the records of the PC that lacked the tool.

**Cause.** Only words on standard error raised a doubt.

**Fix.** The kernel [reports each exit with 126 or 127](../disturbed-tasks.md#seeing-a-missing-program-that-nobody-complains-of), under scripts, Python functions and Java tasks alike.

**Test.** `DisturbancesTest.soIsAMissingToolThatNobodyComplainsOf`, `eachSuchToolIsCountedForItsOwnTaskAndKeepsItsStatus`.

**Cost.** A thread and a filter for each task that isn't self-contained, so none for the risk job. A script that tries an absent tool in silence runs each task at least twice.

**Left.** Windows, and a silenced missing module, which can't be told from any other status 1.
