# A list of texts was one text

**Found by** a model, as a tester.

**How it showed.** psycopg's `line IN %s` found no row.

**Cause.** It has no type, and was taken for a list only in ANY or ALL.

**Fix.** It is a list after IN, and wherever only a list fits. Where both fit a function it is refused. Arrays of more types are read, and unknown types refused. See [what drivers are told](../drivers-promises.md).

**Test.** `PostgresIT.odbcPsycopgAndSqlAlchemyGetPostgreSqlsAnswers`.

**Cost.** `contains(%s, line)` needs a cast.
