# A bare NULL column failed its task in a function of lists

**Found by** a model, as fixer, by running DuckDB's own test queries. With `NULL AS n`, `list_concat(n, n)`, `n[1:2]` and `unnest(n)` failed with a binder's error.

**Cause.** A plan has no type for a bare NULL, and makes it an INTEGER, to which the task can't bind those functions.

**Fix.** A call whose result has the type NULL is that constant, and `unnest` gets a NULL list (`ExpressionReader`). Of 51 such calls, none now fails a task.

**Test.** Two rows of `QueryPlannerTest.rareFormsAnswerAsInDuckDb`.

**Cost.** None.
