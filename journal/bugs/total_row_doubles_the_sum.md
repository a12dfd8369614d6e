# A row of totals doubled the sum

**Found by** a model, as a tester who reproduced the journal's known limits.

**How it showed.** 200 claims of 20100 came to 40200.

**Cause.** Nothing looked for such a row.

**Fix.** A row whose first value is `Total` or the like, and whose others are figures, is refused until `--skip-prefix` or `--allow totals` settles it. See [doubtful rows](../doubtful-rows.md).

**Test.** `MisleadingTextTest.aLastRowThatTotalsTheOthersIsNoRecord`, and `SameRowsTest.anOddRowIsJudgedAlikeWhereverItIs`.

**Cost.** Data with a category called Total needs the option. A total with no label, or another one, still passes.
