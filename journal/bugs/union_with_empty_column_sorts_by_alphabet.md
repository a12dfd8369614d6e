# A column with no values made text of a `UNION`

**Found by** a model, as tester of the latest fixes.

**How it showed.** `max(rec)` over a `UNION` of May and a June with no recoveries gave 9.00 for 200.00. 0.4.0 has it too.

**Cause.** The empty column was text whenever the statement could be planned that way, and DuckDB then cast May's amounts to text.

**Fix.** In a statement with a set operation or a recursion it is a bare NULL, if that can be planned. Failing that it is a NULL date, as `year(closed)` needs.

**Test.** `QueryEdgesIT.aColumnWithNoValuesDoesNotMakeTextOfAUnion`.

**Cost.** It chose for all empty columns at once, which [bred another bug](stored_empty_column_makes_union_text.md).
