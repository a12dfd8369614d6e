# A subquery on a list that holds a NULL loses rows

**Found by** a model, as fixer, by running DuckDB's own test queries.

**How it showed.** Joining two `unnest`s of the outer list `[1, NULL, 1]` counts 1 or 2 pairs for 4. Plain DuckDB counts 1.

**Cause.** DuckDB 2.0.0 hashes a list key wrongly if the keys before it are held as one value for a whole batch, as after an `unnest`, and a NULL key drops some rows of that batch. Its later commit bd63c244 says so. The NULL inside the list, which I first blamed, has no part in it.

**Fix.** In a join that has a list among its keys, `JoinPrinter` makes each key depend on whether any is NULL, with no change of value. Comparing sort keys was rejected: those of `[1 month]` and `[30 days]` differ, though the lists are equal.

**Test.** `QueryPlannerTest.aSubqueryJoinsTheElementsOfAListThatHoldsANull`.

**Cost.** Such joins copy their keys twice. This wasn't timed. Other joins are printed as before.
