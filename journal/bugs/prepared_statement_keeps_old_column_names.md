# A prepared statement kept its old columns' names

**Found by** a model, as a tester.

**How it showed.** After a table was replaced, ODBC gave the reserve as `paid`.

**Cause.** Only types were compared.

**Fix.** Names and decimals are compared too. See [what drivers are told](../drivers-promises.md).

**Test.** `PostgresIT.odbcPsycopgAndSqlAlchemyGetPostgreSqlsAnswers`.

**Cost.** Such a run fails, as in PostgreSQL.
