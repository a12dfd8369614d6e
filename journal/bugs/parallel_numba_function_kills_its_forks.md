# A parallel numba function killed later forks

**Found by** a model, as tester of the clients.

**How it showed.** A map failed with "fork() called from a process already using GNU OpenMP".

**Cause.** The interpreter compiled what a fork had compiled, which started numba's threads.

**Fix.** Nothing is compiled or unpickled ahead where numba has started threads.

**Test.** `test_nothing_is_compiled_ahead_once_numba_has_threads`, in `python/tests/test_runs.py`. It fakes numba, which the tests' Python lacks. The tester's case was run with the real one.

**Cost.** Each item compiles a parallel function again.
