# A column named `version` sent a query astray

**Found by** a model, as a tester.

**How it showed.** It was refused with "Cannot access file" if its table came after a comma or a bracket.

**Cause.** A pattern judged whether it read a stored table.

**Fix.** The parser is asked.

**Test.** `PostgresIT.odbcPsycopgAndSqlAlchemyGetPostgreSqlsAnswers`.

**Cost.** One more parse of such statements.
