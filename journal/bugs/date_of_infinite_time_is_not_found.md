# The date of an infinite time is not found

**Found by** a model, as fixer, by running DuckDB's own test queries.

**How it showed.** `t::DATE = DATE 'infinity' OR ...` missed the row whose time is infinite. Plain DuckDB found it.

**Cause.** Not traced. DuckDB rewrites such a test as a range of times, which is the likely place.

**Still open.** That rule can be turned off only with the whole of `expression_rewriter`, which the planner needs. Nothing else was tried.

**Test.** `QueryPlannerTest.anInfiniteTimeHasAnInfiniteDate`, a known bug.
