# ORDER BY a parameter sorted nothing

**Found by** a model, as tester of `deskfarm sql`.

**How it showed.** `ORDER BY $by DESC LIMIT 3` gave any three rows.

**Cause.** A parameter becomes `getvariable(...)`, which passes DuckDB's checks on parameters and on literals.

**Fix.** `ParsedStatement` refuses a parameter alone in any `ORDER BY`, and in the twins `GROUP BY` and `DISTINCT ON`, which DuckDB refuses too.

**Test.** `QueryPlannerTest.aParameterIsNoKey` and `RewrittenStatementsIT.aParameterAloneInOrderByIsNotIgnored`.

**Cost.** DuckDB allows one in a window's or an aggregate's order. Here that is refused as well, since the rows have no order to fall back on.

**What failed, or was passed over.** Taking the value for a name would make `-D` bind SQL.
