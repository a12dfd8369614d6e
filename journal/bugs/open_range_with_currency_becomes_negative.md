# An open range with a currency became a negative amount

**Found by** a model, as tester of the fixes to reading CSV.

**How it showed.** Under `--decimal-mark`, the bands `$1000-` and `2.5-` arrived as -1000 and -2.5.

**Cause.** The [first fix](open_range_becomes_negative.md) listed the doubtful spellings, and knew fewer than the reader of numbers does.

**Fix.** Whatever is rewritten and has a minus after its digits is doubtful, unless it has two decimals.

**Test.** `SameRowsTest.anOpenRangeIsNoAmount`.

**Cost.** A band written as `1000.00-` is still taken for a ledger's amount, unless `--number-columns` leaves its column out.
