# A listing of columns left tables out

**Found by** a model, as a tester.

**How it showed.** `table_name <> '/scratch'` listed no columns.

**Cause.** Any mention of a table was taken to ask for it alone.

**Fix.** `PgNamedTables` wants a condition that every row must meet. See [what drivers are told](../drivers-promises.md).

**Test.** `PostgresIT.odbcPsycopgAndSqlAlchemyGetPostgreSqlsAnswers` and `PgNamedTablesTest`.

**Cost.** Other listings find every table's columns, which may take jobs.
