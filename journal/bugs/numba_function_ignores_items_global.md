# A numba function ignored the global that its item had set

**Found by** a model, as fixer, while checking that functions were still compiled ahead.

**How it showed.** Each item set `RATE` and then called a compiled function that reads it. A new process gives the item's rate. Every item gave the client's.

**Cause.** numba pickles a compiled function with its own pickler, so that had a copy of every variable. The rule against compiling it ahead had never mattered.

**Fix.** Its parts are pickled with the rest of the call.

**Test.** `test_so_has_a_function_that_numba_compiles`, in `python/tests/test_functions.py`, with a fake of numba's class. Real `njit`, `vectorize` and `guvectorize` functions were tried by hand.

**Cost.** Each item compiles such a function again.
