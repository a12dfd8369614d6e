# pandas's row `All` doubled the sum

**Found by** a model, as tester of clients and connectors.

**How it showed.** The last row of `pivot_table(margins=True)` was read as data.

**Cause.** `All` was not among the labels of totals.

**Fix.** A row of figures after `All` is refused if none of the first rows has that label, and a figure is as large as theirs together. The label alone is too common a value.

**Test.** `SameRowsTest`, as text and as a stored table.

**Cost.** Such a row of data needs `--allow totals`. A margin of means is still read as data.
