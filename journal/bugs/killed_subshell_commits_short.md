# A killed subshell committed short

**Found by** a model, as tester. 0.4.0 has it too.

**How it showed.** The loop of `sort | while read ...; done | sort` got SIGKILL, and 44 of 60 records committed. So it went with a child of R's `mclapply`.

**Cause.** A process is watched from `set_tid_address`, which the C library calls after an exec, but not after a fork.

**Fix.** Twice a second, all of a script's processes are given to `Crashes`.

**Test.** `DisturbancesTest.soIsAKilledSubshell`.

**Cost.** That search, which wasn't timed. A script that ends its own subshell with SIGKILL is doubted.

**Passed over.** `set_robust_list` follows a fork, but the worker's own new threads call it too, and by reading could deadlock with the listener.

**Left.** A fork that is killed before the first search finds it, and the forks of Python functions and of Java tasks' programs.
