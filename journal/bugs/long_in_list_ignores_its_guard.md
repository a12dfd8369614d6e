# A long IN list ignored its guard

**Found by** a model, as a tester of SQL.

**How it showed.** A cast under a `CASE` failed on the rows that the `CASE` kept from it, from 500 values on.

**Cause.** The list is printed as a subquery, whose left side DuckDB works out for every row.

**Fix.** That side is in `TRY`, and an `IS NULL` in the list's own place raises its errors.

**Test.** `LongStatementsTest.aLongListKeepsItsGuard` and `aLongListWithNoGuardFailsForABadValue`.

**Cost.** A left side that is no bare column is worked out twice.
