# A query compared amounts and dates as text

**Found by** a model, which queried 77 variants of one file.

**How it showed.** A column of `2506,93`, `58,915` or `31/01/2024` was text. `sum` failed, but `max`, `ORDER BY` and comparisons went by the alphabet. A row of units, `,,-,-,`, was a record.

**Cause.** The put's verdict said that the values had two readings, and only `describe` looked at it. A dash counted as a missing value, and so as no unit.

**Fix.** The planner refuses any use of such a column, and names the option. `replace`, `strptime`, `try_strptime` and `concat` may still read it, so that a large table needn't be put again.
Codes such as `20-45-67` no longer pass for dates, and other text in any file lifts the doubt. A first row of dashes is taken for units unless the next rows have dashes too.

**Test.** `QueryTablesTest.valuesWithTwoReadingsAreNotComparedAsText` and `HeadersTest.unitsMayAllBeDashesUnlessTheRecordsHaveThemToo`.

**Cost.** A column of nothing but lists such as `1,2` needs `--types` or `concat`.

One number in full-width digits made its column text too. It has only one reading, so it is now read (`TypesTest`), at the cost of a look at one byte of each field. Nothing changes for jobs.

**What is left.** One `NA` makes a column plain text, as it does in DuckDB, and it is then compared as text.
