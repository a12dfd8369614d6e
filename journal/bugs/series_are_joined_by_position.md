# A dict of series was joined by position

**Found by** a model, as tester of the clients.

**How it showed.** A `map_batches` function returned two totals by line, sorted differently. Each line got another's second total.

**Cause.** Arrow ignores a series' labels, where pandas joins by them.

**Fix.** Series whose labels disagree are refused, by `put_frame` too. One that only counts its rows may still go with a selection of another's.

**Test.** `test_series_are_not_joined_against_their_labels`, in `python/tests/test_runs.py`.

**Cost.** Such a function must say which it means.
