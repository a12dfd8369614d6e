# A MERGE mixed two clauses in one row

**Found by** a model, as a tester.

**How it showed.** One `WHEN` took the 100 largest claims, which tied. In the test, 14 rows had one column from each clause.

**Cause.** Each condition was written out for every column, and each copy of its subquery broke ties by itself. The `ON` was copied for each kind of match.

**Fix.** Conditions with subqueries are worked out once for each row, in a lateral join. A subquery of the `ON` that stands alone becomes a shared table. See [the entry on users' text](../users-text.md).

**Test.** `ChangedTablesIT.aMergeBreaksEachTieOnce` and `aMergesSubqueriesMeanWhatTheyDoInDuckDb`.

**Cost.** Such conditions need a grouping and a join more. A repeated `ON` that chooses among ties for each row is refused.
