# pandas's row `All` doubled the sum

**Found by** a model, as tester of clients and connectors.

**How it showed.** The last row of `pivot_table(margins=True)` was read as data.

**Cause.** `All` was not among the labels of totals.

**Fix.** The last of a file's first 64 rows is refused if it alone is labelled `All`, and has the others' sum. The label alone is too common a value.

**Test.** `SameRowsTest.theOptionThatARefusalNamesSettlesIt`, and `anOddRowIsJudgedAlikeWhereverItIs` for a large claim.

**Cost.** Such a row of data needs `--allow totals`. A margin of means, or of a longer table, is still read as data.

**On the way.** The first fix refused any such row that was larger than the first rows together. A model, as its tester, showed that this stops a sorted file in which `All` is a category (`all_as_a_category_is_refused`).
