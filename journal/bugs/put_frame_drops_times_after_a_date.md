# A frame's times were cut after a date

**Found by** a model, as tester of the clients.

**How it showed.** A column had a date and then timestamps. Only the days were stored. Naive and zoned times were merged likewise.

**Cause.** Arrow takes a column's type from its first object.

**Fix.** A column of objects that holds times, at any depth, is read back and compared. A difference is refused.

**Test.** `test_no_time_in_a_frame_is_cut_to_fit_the_first`, in `python/tests/test_runs.py`.

**Cost.** A pass in Python over such a column, unless it has only dates.
