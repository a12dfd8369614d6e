# sync stored a day that Spark was writing

**Found by** a model, as tester.

**How it showed.** It stored the parts that had left `_temporary`, and `--delete` trashed a day that an overwrite had emptied.

**Cause.** `_temporary` was litter.

**Fix.** It makes its parent a bad folder, even if it is empty. A `_SUCCESS` beside it excuses nothing, since an append leaves the earlier one. See [A day is one export](../whole-days.md).

**Test.** `WholeDaysIT.aDayWithATemporaryFolderStaysAsItWas`.

**Cost.** A leftover `_temporary` must be removed by hand.
