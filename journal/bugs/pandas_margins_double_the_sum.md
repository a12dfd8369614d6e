# pandas's row `All` doubled the sum

**Found by** a model, as tester of clients and connectors.

**How it showed.** The last row of `pivot_table(margins=True)` was read as data.

**Cause.** `All` was not among the labels of totals, and is too common a value to be one.

**Fix.** `Margins` goes by the table's shape. The row is refused if it is the file's last, has only figures after its label and the index's empty levels, and the first rows each have
a key of their own, none of them `All`. In a table that fits in the first 64 rows, a figure must also lie between the others' least and their sum: a model, as tester, showed that a table of rates was refused otherwise. A split is now told whether it ends its file. An `All` that was sorted to another place among the first rows is refused if it holds their sum.

**Test.** `MarginsTest`, with a cut at every byte of the small tables. By hand: 61 pivot tables from pandas, of sums, means and distinct counts, with one or two levels, were all refused. `aMarginThatHoldsASpreadIsRefused` and `aMarginIsRefusedWithACutInTheBlankLinesAfterIt` are expected to fail.

**Cost.** A table of keys whose last row of data is `All`, such as a price for all covers together, needs `--allow totals` if it could be a margin.
A margin is still missed if it holds a spread that lies outside those bounds, or if blank lines were added after it and a cut falls just there.
A margin that has been renamed, moved far down or saved as Parquet is an ordinary row, like a total under any other label.

**On the way.** The first fix refused any such row that was larger than the first rows together, and [stopped a sorted file](all_as_a_category_is_refused.md). The second looked only at
a file's first 64 rows, and only for a sum. Both took for granted that a reader can't know where its file ends.

**From 0.4.0** the put sees the last row wherever the file is cut, and `ClosingRow` allows for a spread. Both tests pass. Of 144 tables from pandas with margins, under nine functions, each was found, and none of the same 144 without them was refused. The rules above remain for files with no verdict.
