# Bytes and infinity were misread from psycopg2

**Found by** a model, as a tester.

**How it showed.** A look-up by a hash found nothing, and `least(paid, inf)` had seven digits.

**Cause.** DuckDB takes two digits after `\x`, and its FLOAT is a REAL.

**Fix.** `PgDialect` translates both. See [what drivers are told](../drivers-promises.md).

**Test.** `PostgresIT.odbcPsycopgAndSqlAlchemyGetPostgreSqlsAnswers`.

**Cost.** None.
