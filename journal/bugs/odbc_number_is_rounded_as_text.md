# ODBC's numbers were rounded as text

**Found by** a model, as a tester.

**How it showed.** A bound 100.4 matched 100 in a join, and `paid * ?` was refused.

**Cause.** A parameter with no type was always text, and only a cast right on it was checked.

**Fix.** It gets the reading that the statement wants. So does a quoted fraction, as ODBC writes one when it doesn't prepare. See [what drivers are told](../drivers-promises.md).

**Test.** `PostgresIT.odbcPsycopgAndSqlAlchemyGetPostgreSqlsAnswers` and `QueryPlannerTest.textIsNotRoundedToANumber`.

**Cost.** Two to four more bindings for each such parameter.
