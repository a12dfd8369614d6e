# An own `statistics.py` was swapped for Python's

**Found by** a model, as tester of the clients.

**How it showed.** The firm's `variance` divided by n, and on the PCs by n - 1.

**Cause.** A module counted as the standard library's by its name.

**Fix.** It is judged by its file's place.

**Test.** `test_each_item_gives_what_a_new_process_gives`, in `python/tests/test_references.py`.

**Cost.** None.
