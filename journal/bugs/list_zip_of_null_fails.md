# `list_zip` of a bare NULL failed in its task

**Found by** a model, as tester.

**How it showed.** `list_zip([id], NULL)` gave a binder's error. DuckDB answers it.

**Cause.** A plan has no type for a bare NULL, and calls it an `INTEGER`, which `list_zip` refuses.

**Fix.** `ExpressionReader` gives it a NULL list. Some twenty other calls with a bare NULL were tried, and none failed in its task.

**Test.** `QueryPlannerTest.rareFormsAnswerAsInDuckDb`.

**Cost.** None.
