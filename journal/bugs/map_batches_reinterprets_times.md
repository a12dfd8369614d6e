# `map_batches` took times for numbers

**Found by** a model, as tester of the clients.

**How it showed.** `timedelta(3)` as BIGINT became 259200000000, and 1700000000 as TIMESTAMP a time in 1970.

**Cause.** Arrow's casts between times and numbers keep the bits, and [the check](map_batches_changes_values_to_fit.md) had no rule for them.

**Fix.** They are refused, and so is a timestamp as TIME.

**Test.** `test_no_time_is_taken_for_a_number_or_loses_its_date`, which failed before.

**Cost.** A function that gave microseconds for a TIMESTAMP must convert them.
