# Logs that were set aside kept an erased row

**Found by** a model, as tester of the operator's tools.

**How it showed.** After a recovery and `--discard-unnamed`, nothing was said to remain, while a task's message had the row in `log.set-aside-1`.

**Cause.** No sweep looked at those files.

**Fix.** A PC reports them, and isn't clear while it has any. It is told to delete them once a table has had an erasure and every lost history has been given up.

**Test.** `OldLogsTest`

**Cost.** Each peer lists its seat's folder once a second.
