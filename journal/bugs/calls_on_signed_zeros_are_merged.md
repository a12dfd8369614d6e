# Calls on 0.0 and -0.0 are taken for one

**Found by** a model, as fixer, by running DuckDB's own test queries.

**How it showed.** `atan2(-0.0::DOUBLE, k)` and `atan2(0.0::DOUBLE, k)` gave one value. Plain DuckDB does the same.

**Cause.** Its optimiser takes the two constants for equal.

**Still open.** The plan has lost one of the calls before we see it. Nothing was tried.

**Test.** `QueryPlannerTest.theSignOfAZeroTellsTwoCallsApart`, a known bug.
