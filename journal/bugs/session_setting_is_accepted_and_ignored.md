# Settings were accepted and ignored

**Found by** a model, as a tester.

**How it showed.** A session asked for REPEATABLE READ or a time zone, and got neither.

**Cause.** Unknown names were remembered, and the opening message wasn't read.

**Fix.** Both go through one list. See [what drivers are told](../drivers-promises.md).

**Test.** `PostgresIT.odbcPsycopgAndSqlAlchemyGetPostgreSqlsAnswers`.

**Cost.** Unlisted settings are refused.
