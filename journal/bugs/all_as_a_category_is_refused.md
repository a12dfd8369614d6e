# A file in which `All` is a category was refused

**Found by** a model, as tester of the day's fixes.

**How it showed.** A sorted file with 20,000 rows of the category `All` was refused for one large claim, with advice that would have dropped them all. No release had the bug.

**Cause.** The first fix for [pandas's margins](pandas_margins_double_the_sum.md) went by the label and the size alone.

**Fix.** Only a last row is refused, in a table that has one row for each key.

**Test.** `SameRowsTest.anOddRowIsJudgedAlikeWhereverItIs`. It was not run without the fix; the tester's script was.

**Cost.** None.
