# A category that ends in "Total" was refused

**Found by** a model, as tester of the day's fixes.

**How it showed.** Claims with the injury types `Temporary Total` and `Permanent Total` were refused at their first row. No release had the bug.

**Cause.** The fix for [Excel's subtotals](excel_subtotals_double_the_sum.md) went by the ending alone.

**Fix.** `Fire Total` is a subtotal only if the first rows have `Fire` in its column, as a sheet's first group always does. Once `--skip-prefix` leaves out one such row, the later groups' are refused too, unless the label is common in the first rows.

**Test.** `SameRowsTest.aCategoryMayEndInTotal` and `soIsALaterGroupsOnceTheFirstIsLeftOut`.

**Cost.** A table that has both `Colgate` and `Colgate Total` needs `--allow totals`.
