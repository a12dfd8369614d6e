# The second stage rounded its total

**Found by** a model, as tester of the fix to the nightly script.

**How it showed.** 3123456789 cents came out as 3.12346e+09.

**Cause.** mawk, Debian's awk, prints a number past 2^31 with six digits.

**Fix.** The reducer uses `printf "%.0f"`, which is exact up to 2^53.

**Test.** `NightlyIT.everyDayGetsItsOwnTotalsOfTheLatestFiles` now totals over three billion. It shows the fault only where awk is mawk.

**Cost.** None.
