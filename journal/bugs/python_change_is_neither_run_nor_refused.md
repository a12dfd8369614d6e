# A change from Python was neither run nor refused

**Found by** a model, as tester of the clients.

**How it showed.** `farm.sql("BEGIN; DELETE ...; COMMIT")` returned, and deleted nothing. So did a `DELETE` below nested comments.

**Cause.** Whatever didn't look like a change waited to be read.

**Fix.** Only what is plainly one query waits. All else is sent at once.

**Test.** `test_only_a_plain_query_waits_to_be_read`, in `python/tests/test_tables.py`.

**Cost.** None.
