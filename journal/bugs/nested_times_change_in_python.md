# Times that Python lacks were changed inside lists

**Found by** a model, as tester of the clients.

**How it showed.** `[TIME '24:00:00']` became midnight or NULL, `[INTERVAL 1 MONTH]` made polars panic, and an infinite timestamp became a far year.

**Cause.** Only whole columns were looked at, and infinity only where Python itself refused it.

**Fix.** The checks go to any depth, and so does the change of intervals to durations.

**Test.** `test_what_python_cannot_hold_is_refused`, `test_an_interval_within_a_list_is_a_timedelta_too`.

**Cost.** Two passes over each column of dates.
