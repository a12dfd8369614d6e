# Quoted ids were taken for R's row names

**Found by** a model, as tester of the day's fixes.

**How it showed.** An export with quoted numbers for ids, and a delimiter after each row, was refused. No release had the bug.

**Cause.** The first fix for [R's row names](r_row_names_shift_columns.md) didn't look at the header.

**Fix.** The header must be in quotes too, as R's is.

**Test.** `HeadersTest.quotedNumbersUnderABareHeaderAreNotRs`. It was not run without the fix; the tester's script was.

**Cost.** None.
