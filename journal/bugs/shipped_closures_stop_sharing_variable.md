# Inner functions stopped sharing a variable

**Found by** a model, as tester of the clients.

**How it showed.** One function lowered a `nonlocal` reserve, and another still read 1000 for 700.

**Cause.** cloudpickle gives each function new cells.

**Fix.** Functions that share a cell here are given one cell there.

**Test.** `test_each_item_gives_what_a_new_process_gives`, in `python/tests/test_references.py`.

**Cost.** None.
