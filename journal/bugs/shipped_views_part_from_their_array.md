# Views were parted from their array

**Found by** a model, as tester of the clients.

**How it showed.** Items filled `premiums, claims = flows.T`, and `flows.sum()` was 0.

**Cause.** numpy pickles a copy of each view.

**Fix.** Arrays that overlap are sent as one span of memory. Arrays of objects and masked arrays are still parted.

**Test.** `test_each_item_gives_what_a_new_process_gives`, in `python/tests/test_references.py`.

**Cost.** Such a call is pickled twice on the client.
