# A confined job sees other tasks' command lines

**Open.** Found by a model, as tester, reading the code; shown by a model, as fixer.

**How it showed.** In a test, one user's confined child read the arguments of another's from `/proc`.

**Cause.** Landlock keeps a job from other processes' memory and environment, but anyone may read a command line. A job may also write to files there, so by the code it can raise its peer's `oom_score_adj`.

**There was no time** for the one fix that could work. These were tried by hand, outside the product:

| Option | Result |
|---|---|
| Landlock's rules | Impossible, by reading. They name files that exist, so they can't open `/proc` to a job's later children alone, and a JVM or Python needs its own entry |
| A new `/proc` with `hidepid`, in the worker's present namespaces | The kernel refuses the mount, which takes a PID namespace |
| A PID namespace for each worker | It hides all other processes. But scripts in two workers then had the same process id, which some use for seeds and for unique names. The peer also kills by the ids that a worker reports, and those would be other processes' |

The last would need a random first id, an init process and a change to how workers end, on every task's path. Where user namespaces are denied, no fix is possible under one account.

**Test.** `LandlockTest.oneUsersChildSeesNoCommandLineOfAnothers`, expected to fail.
