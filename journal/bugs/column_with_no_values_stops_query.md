# A column with no values stopped a query

**Found by** a model, as tester of a user's first days.

**How it showed.** On the output of an empty day, `WHERE loss_year > 2020` was refused, since every column was text. So was the sum of a column that one day's file left empty.

**Cause.** A column that nothing gives a type was shown to the planner as text, as DuckDB does.

**Fix.** If the statement can't be planned that way, such columns are shown as a bare NULL, which fits any use.

**Test.** `QueryEdgesIT.aColumnWithNoValuesIsOfWhateverTypeTheQueryNeeds`.

**Cost.** One more planning where a table has such a column. A plan's column has one more field, which only the client reads.

**Passed over.** Always showing a NULL would change the types of answers that are right today.
