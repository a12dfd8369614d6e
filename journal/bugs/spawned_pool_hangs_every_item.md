# An item's spawned pool hung

**Found by** a model, as tester of the clients.

**How it showed.** The pool's processes died and were started again until the task timed out.

**Cause.** multiprocessing ran the main script in each, which is the interpreter's own.

**Fix.** The main module has a name that tells multiprocessing not to run it.

**Test.** `test_an_item_may_spawn_processes`, in `python/tests/test_runs.py`.

**Cost.** None.
