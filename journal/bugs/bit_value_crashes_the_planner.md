# A `BIT` constant crashed the client

**Found by** a model, as fixer, by running DuckDB's own test queries.

**How it showed.** `IllegalStateException: Not a JSON Object`.

**Cause.** DuckDB gives an empty text for a plan that it can't write.

**Fix.** That is a refusal.

**Test.** `QueryPlannerTest.refusesWithTheReason`.

**Cost.** None.
