# A background `grep` that found nothing failed its job

**Found by** a model, as tester of the day's fixes.

**How it showed.** `tail -f log | grep ERROR | while read ...; done &` failed the job when the log had no errors. No release had the bug.

**Cause.** [What feeds a filter](quick_background_writer_failure_commits.md) is now judged, and any status but 0 was a failure.

**Fix.** Status 1 is excused for `grep`, `diff` and their kin, for which it means "no". For any other program the message gives its name, and says to wait for it.

**Test.** `ScriptRunTest.aGrepThatFindsNothingHasNotFailed`.

**Cost.** A subshell passes on `grep`'s status, so its 1 is excused too. It can't be told from one whose last command crashed with 1.
