# Counters were lost when a script's standard error went through tee

**Found by** a model, as tester of scripts and Java jobs.

**How it showed.** With `exec 2> >(tee -a run.log >&2)`, three jobs counted 284, 280 and 276 of 300 rows, on a busy machine. Their lines were right.

**Cause.** Only those who held standard output were waited for. `tee` was killed with lines still in its pipe.

**Fix.** After a good exit, standard error gets 2 s to end. A longer wait was rejected, because a heartbeat loop holds that pipe for ever. A filter that is over 2 s late still loses counters.

**Test.** `ScriptRunTest.whatIsStillOnItsWayToStandardErrorIsRead`.

**Cost.** 2 s for each script that leaves a process holding its standard error.
