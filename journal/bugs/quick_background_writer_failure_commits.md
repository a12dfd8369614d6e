# A background filter that fails can still leave a partial output

**Found by** a model, as tester of the day's fixes.

**How it showed.** With `exec > >(python3 filter.py)`, a filter that crashed within 100 ms of its script's end left 25 of 100 records, and the job committed. So did a slow filter that fed a second one.

**Cause.** The first look for writers came after 100 ms, and only the holders of the task's own pipe are judged.

**Fix.** **Narrowed, and open.** Filters are now noted at the moment that the script ends. A filter that the shell has already cleared away left its status with the shell alone. One that feeds another looks just like a helper that talks to its script over two pipes and exits with 1 when they close. Judging more processes was tried, and [failed sound jobs](heartbeat_fails_whole_output.md). A script that waits for what it starts, or uses a pipeline with `pipefail`, is safe.

**Test.** `ScriptRunTest.everyWriterInTheBackgroundIsJudged`, expected to fail.

**Cost.** None.
