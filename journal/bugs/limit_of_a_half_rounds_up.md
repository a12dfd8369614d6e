# A LIMIT of 2.5 from a subquery gave three rows

**Found by** a model, as tester of `deskfarm sql`.

**How it showed.** DuckDB gives two, and four for 3.5.

**Cause.** We rounded it as a decimal, and DuckDB does as a double.

**Fix.** `LimitReader` casts it to a double first.

**Test.** `QueryPlannerTest.rareFormsAnswerAsInDuckDb`.

**Cost.** None.
