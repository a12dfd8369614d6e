# An item got a module that another had imported

**Found by** a model, as tester of the clients.

**How it showed.** Each item imported the basis of its own year from a package. 26 of 60 had the other year's rate.

**Cause.** The interpreter imported ahead whatever any fork had imported.

**Fix.** Only the standard library and a short list of packages are imported ahead.

**Test.** `test_each_item_gives_what_a_new_process_gives`, in `python/tests/test_references.py`.

**Cost.** Each item imports other packages again. See [a process for each item](../python-items.md#a-process-for-each-item).
