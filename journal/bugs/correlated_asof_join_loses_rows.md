# An `ASOF JOIN` in a correlated subquery lost rows

**Found by** a model, as fixer, by running DuckDB's own test queries.

**How it showed.** If only its right side named an outer column, each left row matched once in all, not once for each outer row. Plain DuckDB does the same.

**Cause.** DuckDB runs the subquery for all outer rows at once, and leaves the outer column out of the join's comparisons.

**Fix.** It is refused. My first check missed an outer `VALUES`, which DuckDB copies and keeps in no common table.

**Test.** `QueryPlannerTest.refusesWithTheReason` and `formsBesideThoseThatDuckDbGetsWrongAreAnswered`.

**Cost.** Such a join must be written with the outer table on its left.
