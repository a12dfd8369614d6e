# A subquery on a list that holds a NULL loses rows

**Found by** a model, as fixer, by running DuckDB's own test queries.

**How it showed.** Joining two `unnest`s of the outer list `[1, NULL, 1]` counts 1 or 2 pairs for 4. Plain DuckDB counts 1.

**Cause.** The plan is right. It seems that DuckDB's join on a list with `IS NOT DISTINCT FROM`, beside another key, is not.

**Still open.** I read the plan, and built nothing. Comparing the lists by their sort keys might avoid it.

**Test.** `QueryPlannerTest.aSubqueryJoinsTheElementsOfAListThatHoldsANull`, a known bug.
