# Stored batches spoiled an infinite date

**Found by** a model, as tester of the clients.

**How it showed.** `map_batches(...).store()` committed "<value out of range: 2147483647>" for 'infinity', and no query could read the column.

**Cause.** Arrow's CSV writer puts its complaint in the value's place. So does its cast to text.

**Fix.** Infinities and the time 24:00 are spelled as SQL spells them. Any other value outside the years 1 to 9999 fails the job.

**Test.** `test_odd_times_are_stored_as_they_are_or_not_at_all`, in `python/tests/test_runs.py`.

**Cost.** Two comparisons for each column of times.
