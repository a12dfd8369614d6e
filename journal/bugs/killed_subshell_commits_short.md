# A killed subshell commits short

**Open: there was no time.** Found by a model, as tester. 0.4.0 has it too.

**How it showed.** The loop of `sort | while read ...; done | sort` got SIGKILL, and 44 of 60 records committed. So it went with a child of R's `mclapply`.

**Cause.** A process is watched from `set_tid_address`, which the C library calls after an exec, but not after a fork.

**Not built.** `set_robust_list` follows a fork, but the worker's own new threads call it too, and by reading could deadlock with the listener. Better: give `Crashes` each descendant that the worker's periodic look finds. That misses only brief ones.

**Test.** `DisturbancesTest.soIsAKilledSubshell`, expected to fail.
