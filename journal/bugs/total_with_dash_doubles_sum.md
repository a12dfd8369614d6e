# A total with a dash doubled the sum

**Found by** a model, as a tester of the fixes to reading CSV.

**How it showed.** `Total,450, $-   ` and `Total,150,EUR` passed as data.

**Cause.** Every other value had to be a figure or a null.

**Fix.** One must be a figure. The others may also be a dash, a currency, an error of a spreadsheet, or what all of the first rows have in that column. The last depends on which rows are first, but not on the cuts.

**Test.** `SameRowsTest.anOddRowIsJudgedAlikeWhereverItIs`.

**Cost.** More data with a category called Total needs `--allow totals`.
