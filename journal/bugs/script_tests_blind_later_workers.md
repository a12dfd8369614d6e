# `DisturbancesTest` fails if a test of scripts ran before it in one JVM

**Found by** the full run of the tests, when new classes had changed which ones share a JVM.

**How it showed.** 14 cases saw no doubt at all. The class passed alone.

**Cause.** Asking for a thread's failed programs put the kernel's watch on that thread. Tests that run scripts without a worker did so on JUnit's thread. Workers that it started later inherited the watch, and the kernel allows no second listener.

**Fix.** Only `TaskRunner` starts the watch. Others merely ask for it.

**Test.** `tools/test ShellsTest StreamingContractTest StreamingSettingsTest DisturbancesTest`, which failed so.

**Cost.** None. A peer whose container has such a listener of its own is blind in the same way.
