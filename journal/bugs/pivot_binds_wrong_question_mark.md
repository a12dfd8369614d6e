# A PIVOT took another's question mark

**Found by** a model, as tester of `deskfarm sql`.

**How it showed.** The second of two `PIVOT`s had the first one's columns.

**Cause.** Its source was copied as text into a query of its own, where `?` counts from 1 again.

**Fix.** `StatementText.withNumberedParameters` writes each `?` as `$n` first.

**Test.** `RewrittenStatementsIT.eachPivotTakesItsOwnQuestionMark` and `QueryPlannerTest.questionMarksAreNumberedAsDuckDbDoes`.

**Cost.** None.

**What failed, or was passed over.** DuckDB's own numbers can't be used, since it gives no syntax tree for such a statement.
