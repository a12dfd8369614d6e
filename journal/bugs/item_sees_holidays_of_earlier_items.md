# An item saw the holidays of earlier items

**Found by** a model, as tester of the clients.

**How it showed.** Each item added a holiday to a calendar from pandas' `get_calendar`, and counted too few working days.

**Cause.** Items whose code looked harmless shared a process, and the watch on packages didn't see what a call returns.

**Fix.** Every item has its own fork. The judging and the watch are gone.

**Test.** `test_each_item_gives_what_a_new_process_gives`, in `python/tests/test_references.py`, and `test_nor_if_a_package_hands_them_its_own_objects` in `test_runs.py`.

**Cost.** Quick items take about twice as long. See [a process for each item](../python-items.md#a-process-for-each-item).
