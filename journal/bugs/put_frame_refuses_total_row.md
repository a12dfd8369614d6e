# `put_frame` refused a frame with a row of totals

**Found by** a model, as tester of the clients.

**How it showed.** After `frame.loc["Total"] = ...`, the call failed with "Could not convert 'Total'". A frame with an unnamed index of intervals was stored, but a query of it was refused. 0.6.0 took both, without their labels.

**Cause.** An unnamed index is now kept. Arrow has no type for numbers and words together, and makes an interval a struct.

**Fix.** Such an index is stored as its labels' text.

**Test.** `test_a_total_row_and_intervals_are_labelled_by_text`, in `python/tests/test_runs.py`.

**Cost.** A pass in Python over an unnamed index that isn't of numbers or times.

**Left.** The levels of an index that has several aren't made text, nor is an index that has a name.
