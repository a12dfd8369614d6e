# A no-break space before a parameter broke the statement

**Found by** a model, as tester of `deskfarm sql`.

**How it showed.** A syntax error, in a sound statement.

**Cause.** DuckDB makes such spaces plain before it parses, so the parameters' places were those of a shorter text.

**Fix.** `StatementText.withPlainSpaces` does the same first, outside quotes.

**Test.** `QueryPlannerTest.aParameterMayFollowNoBreakSpaces`.

**Cost.** None.
