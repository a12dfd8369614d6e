# Drivers found no table with an underscore

**Found by** a model, as a tester.

**How it showed.** The pattern `/motor\_claims` matched nothing.

**Cause.** DuckDB's LIKE has no escape unless one is named.

**Fix.** Statements about the catalogues get PostgreSQL's.

**Test.** `PostgresIT.odbcPsycopgAndSqlAlchemyGetPostgreSqlsAnswers`.

**Cost.** None.
