# A second header with a renamed column was read as data

**Found by** a model, as tester of input files.

**How it showed.** Two joined exports with swapped columns gave 501000 for 2000.

**Cause.** A row was a header only if it had all the first header's names.

**Fix.** A row with no figure is refused if it has most of the names, or one of them and a word where the first rows have figures. See [doubtful rows](../doubtful-rows.md).

**Test.** `MisleadingTextTest.aSecondHeaderWithOtherColumnsIsRefused`, and `SameRowsTest.anOddRowIsJudgedAlikeWhereverItIs`.

**Cost.** Each row of text is searched for its first figure. Stored tables with a column of figures are not.
