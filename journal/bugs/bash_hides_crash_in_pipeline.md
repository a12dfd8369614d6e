# Bash hid a crash in mid-pipeline

**Found by** a model, as fixer of [its twin under `sh`](crash_in_pipeline_on_one_pc_commits_short.md). Shown on a worker.

**How it showed.** `perl -e 'kill ILL => $$' | sort` gave status 0, an empty output and no complaint.

**Cause.** Bash mentions only the death of a pipeline's last program. A process that a signal kills makes no call that a seccomp filter could report.

**Fix.** The filter [reports each program's start](../disturbed-tasks.md#seeing-a-crash-that-nobody-mentions), and the worker asks the kernel afterwards how it ended. A crash or a SIGKILL is a doubt. SIGPIPE and SIGTERM are not, nor is the killing of a task's leftovers.

**Test.** `DisturbancesTest.soIsACrashThatBashDoesNotMention`, `butNotAnOrdinaryEndNorThatOfALeftover`.

**Cost.** Each program's start waits for one of the worker's threads. So none starts while the worker is stopped, and the test that freezes one now uses Bash's builtins to see that it has stopped. The risk job has no filter.

**Left.** [Status 1, older kernels and Windows](pipeline_hides_status_one.md).
