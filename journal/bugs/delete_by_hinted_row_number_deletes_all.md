# A DELETE by the hinted row number deleted every row

**Found by** a model, as a tester.

**How it showed.** `rowid` was refused with the hint `_row`. `WHERE _row IN (SELECT _row FROM t WHERE ...)` then deleted all 6 rows, where 1 was meant.

**Cause.** Only the changed table had that hidden column, so the subquery's `_row` meant the outer row's.

**Fix.** The planner knows the hidden columns by control characters, which no statement may spell and no hint shows. See [the entry on users' text](../users-text.md).

**Test.** `ChangedTablesIT.aStatementCannotReachTheHiddenColumns`. It has the twins too: `#5`, `COLUMNS('source')`, and a user's own `_row` in another table.

**Cost.** `#1` is refused in an `UPDATE`, `DELETE` or `MERGE`, outside subqueries.
