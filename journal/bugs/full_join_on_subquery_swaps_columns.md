# A `FULL JOIN` on a subquery swapped its columns

**Found by** a model, as fixer, by running DuckDB's own test queries.

**How it showed.** With three tables on its left and an `EXISTS` of both sides in its `ON`, values came out under each other's names, and no row matched.

**Cause.** DuckDB keeps the left side in a common table with no projection, and its optimiser then reorders that join. The plan doesn't say what the order was.

**Fix.** A common table that is a bare join is refused. The refusal advises a `WITH`, which works.

**Test.** `QueryPlannerTest.refusesWithTheReason` and `formsBesideThoseThatDuckDbGetsWrongAreAnswered`.

**Cost.** It is refused even where the order happened to stay.
