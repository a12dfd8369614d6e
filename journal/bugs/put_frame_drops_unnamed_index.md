# `put_frame` dropped a time series' dates

**Found by** a model, as tester of the clients.

**How it showed.** A frame whose index had no name was stored without it. `date_range`, `describe()` and `corr()` all make such an index.

**Cause.** The index was kept only if a level's name was true, which `None`, `0` and `""` are not.

**Fix.** An index is kept if it has any name, or holds anything but whole numbers. Periods, which a query would refuse, are stored as their text.

**Test.** `test_a_frame_keeps_its_labels`, in `python/tests/test_runs.py`.

**Cost.** Such a frame has one more column.

**Left.** An unnamed index of whole numbers is left out, as the manual now says. Nothing tells years from the row numbers that a filter or a sort leaves, and keeping those would give most frames a column that comes and goes with their data.
