# JDBC decoded a later run by an earlier one's types

**Found by** a model, as a tester.

**How it showed.** From its sixth run, a prepared statement gave 562949953421314 for 300 × 1.05.

**Cause.** Only a described statement was held to its columns, and JDBC describes a portal.

**Fix.** Whatever was last told binds a run that isn't described. See [what drivers are told](../drivers-promises.md).

**Test.** `PostgresIT.aPreparedStatementGivesPostgreSqlsAnswersWhileItsTableChanges`.

**Cost.** JDBC asks such a run twice.
