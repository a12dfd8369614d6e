# A batch's periods were stored as counts since 1970

**Found by** a model, as tester of the clients.

**How it showed.** A `map_batches` function totalled by `to_period("Y")`, and declared `year INTEGER`. The table had 54 for 2024, and the text "216" for 2024Q1.

**Cause.** To Arrow a period is an integer with a note, and its cast drops the note. A duration that is cast to text does the same.

**Fix.** Both fail the job, as any value does that its declared type can't hold.

**Test.** `test_no_period_or_duration_becomes_a_count`, in `python/tests/test_functions.py`.

**Cost.** The function must convert them itself.
