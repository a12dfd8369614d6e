# A script's heartbeat loop failed a job whose output was whole

**Found by** a model, as tester of the day's fixes.

**How it showed.** `(while sleep 1; do kill -0 $$ || exit; ...; done) &` ends with status 1 once its script has gone. No release had the bug.

**Cause.** The fix for [killed writers](killed_background_writer_commits.md) took every holder of the output for a writer.

**Fix.** A plain status counts only for a filter: a process that reads a pipe other than the script's input. Deaths by signal count for all.

**Test.** `ScriptRunTest.aScriptMayStopWhatItStartedAndLeaveWhatWritesElsewhere`.

**Cost.** A background writer that reads no pipe may [fail unseen](quick_background_writer_failure_commits.md), as in 0.2.0.
