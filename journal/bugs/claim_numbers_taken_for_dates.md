# Claim numbers were taken for months

**Found by** a model, as tester of the fixes. One `MAR-1003` or `10/2024` among 900 keys stopped `ORDER BY`, `--output` and a download as Parquet. Release 0.4.0 allowed them.

**Cause.** [The doubt for months](percentages_sort_as_text.md) took any four digits for a year, and one such value was enough.

**Fix.** A month's name needs a day or a likely year. Such a value, like `10/2024`, now counts with the dates in the tally of texts that each file keeps. It raises no doubt if the table's other codes are more, and no value is a word. The tally is a sum over the table, so how rows fall into files changes nothing.

**Rejected.** Letting any one code lift the doubt: a single `Q1-24` would free a column of months. Counting words as codes: most of a column of months may be `NA`.

**Tests.** `TypeLawsTest.codesOutweighKeysThatLookLikeMonthsHoweverTheyAreCut`, and eight rows of `TypesTest.aColumnIsJudgedFromAllItsValues`.

**Cost and limits.** Months among a majority of codes sort by the alphabet. `01/2024` to `09/2024` always raise the doubt, since a column of weeks has mostly numbers that no month has. So do lookalikes in a column that also has a word, or lies past the 500th.
