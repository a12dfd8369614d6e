# A key that `GROUP BY` gave twice was read as 42

**Found by** a model, as fixer, by running DuckDB's own test queries.

**How it showed.** `SELECT k % 2 x, x + 100 ... GROUP BY 1, x` gave 142 in every row, and `ORDER BY -x` sorted nothing. Plain DuckDB does the same.

**Cause.** Its binder puts the constant 42 for the second mention, and points the alias at that.

**Fix.** The statement is refused if anything reads that filler.

**Test.** `QueryPlannerTest.refusesWithTheReason` and `formsBesideThoseThatDuckDbGetsWrongAreAnswered`.

**Cost.** None for a statement that doesn't use the alias again. An earlier try to show this failed, and it was nearly written off as no bug.
