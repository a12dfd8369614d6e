# Tables named by year weren't listed

**Found by** a model, as a tester.

**How it showed.** Tools saw neither `/claims/2024` nor its folder.

**Cause.** Any name of digits passed for a partition.

**Fix.** A folder with a declared table or a view anywhere below it is looked into.

**Test.** `PostgresIT.odbcPsycopgAndSqlAlchemyGetPostgreSqlsAnswers`.

**Cost.** None.
