# An unusual time was cut off, or left its date as written

**Found by** a model, as tester of the fixes to reading CSV.

**How it showed.** Under `--date-format`, `01/02/2024 10:15:00 123` reached a script as `2024-02-01`, and `01/02/2024 10:15 - 11:00` was not rewritten.

**Cause.** The [strict reading of times](anything_after_a_time_is_dropped.md) was also used where a script's dates are rewritten.

**Fix.** There, whatever begins like a time is kept as it is. Only `Row`'s accessors, which drop it, check it.

**Test.** `SameRowsTest.everyDateFormatThatIsAcceptedIsRewritten`.

**Cost.** None.
