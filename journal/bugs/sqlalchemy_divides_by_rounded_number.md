# SQLAlchemy divided by a rounded number

**Found by** a model, as a tester.

**How it showed.** Dividing by 1.0345 divided by 1.035.

**Cause.** DuckDB's bare NUMERIC has three decimals.

**Fix.** `PgDialect` translates the cast. See [what drivers are told](../drivers-promises.md).

**Test.** `PostgresIT.odbcPsycopgAndSqlAlchemyGetPostgreSqlsAnswers`.

**Cost.** A column so cast is shown with 12 decimals.
