# A confined job sees other tasks' command lines

**Open.** Found by a model, as tester, reading the code; shown by a model, as fixer.

**How it showed.** In a test, one user's confined child read the arguments of another's from `/proc`.

**Cause.** Landlock keeps a job from other processes' memory and environment, but anyone may read a command line. A job may also write to files there, so by the code it can raise its peer's `oom_score_adj`.

**Options, none built.** Landlock's rules name files that exist, so they can't open `/proc` to a job's later children alone, and a JVM or Python needs its own entry. A PID namespace would hide the others where user namespaces are allowed. But the peer weighs and stops tasks by the process ids that workers report, and those would change.

**Test.** `LandlockTest.oneUsersChildSeesNoCommandLineOfAnothers`, expected to fail.
