# A join's condition read the wrong column

**Found by** a model, as fixer, by running DuckDB's own test queries.

**How it showed.** A `SEMI JOIN ... ON a OR b`, above an outer join with a subquery in its `ON`, gave no rows for four.

**Cause.** DuckDB counts the columns of a join with no plain comparison after it has dropped the unused ones. We counted before, and the column at that place had the same type.

**Fix.** `JoinReader` drops them first for that kind of join.

**Test.** `QueryPlannerTest.aConditionAboveAJoinWithASubqueryReadsItsOwnColumns`.

**Cost.** None.
