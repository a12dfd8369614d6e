# A view was rounded under WITH RECURSIVE

**Found by** a model, as a tester.

**How it showed.** A view united whole pounds with pence. A query that began `WITH RECURSIVE` read its total of 310.75 as 311.

**Cause.** Views join the statement's own `WITH`. After `RECURSIVE`, DuckDB takes any `UNION` there for a recursion, which has its first branch's types.

**Fix.** There, a view's query goes into a subquery.

**Test.** `ChangedTablesIT.aViewIsNoRecursionInAStatementThatHasOne`.

**Cost.** None.
