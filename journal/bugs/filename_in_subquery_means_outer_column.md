# In a subquery, filename meant an outer column

**Found by** a model, as a tester of SQL.

**How it showed.** `filename NOT IN (SELECT filename FROM '/claims')` found nothing.

**Cause.** Tables got the column only once the statement had failed without it.

**Fix.** They get it whenever the syntax tree may name it.

**Test.** `StoredAnswersIT.filenameBindsWhereDuckDbsDoesAndIsNoPartOfARow`.

**Cost.** Where a table's column or an alias was taken and DuckDB takes the path, the answer changes.
