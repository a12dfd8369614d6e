# PostgreSQL's protocol on the gateway

**Problem.** No driver or BI tool could connect. Nearly all of them have a driver for PostgreSQL.

| Decision | Other options | Why |
|---|---|---|
| Our own code for the messages | A library | We know of none for a Java server that stands alone. The messages are a small part of the work |
| Rows come from the cluster as DuckDB's text, and binary forms are made from that | Typed blocks | One path for both forms. It costs a parse for each binary value, which has not been timed |
| SCRAM | A plain password, since it is only loopback | The password lasts, and another user of the PC could take the port while the gateway is off |
| Catalogues are views of our own, in a locked DuckDB on the gateway | DuckDB's imitation of them; canned answers for each driver | The imitation numbers types in its own way, and canned answers break with each driver's release |
| A statement about indexes, triggers and the like that DuckDB can't bind gives no rows | Translating it | No table has any, and psql asks in SQL that only PostgreSQL takes |
| A folder is a table if it holds only files or partitions | Comparing its files' columns | Any folder can be read as a table, so the listing is only a guess at what people mean. Columns are found only when they are asked for, since that may take a job |

`PostgresIT` drives it with JDBC, and damages 300 messages. `DriversIT` has six more clients list the tables, and then read through a killed leader.

## What the real clients found

| Client | Result |
|---|---|
| psql 15 | `\d+` and `\dt+` wanted three columns and two functions more |
| psycopg 3.3 and 2.9; pandas 3 with SQLAlchemy 2.1 | Nothing |
| psqlODBC 13 under pyodbc | It crashes if `SQLProcedureColumns` gets an error, and DuckDB's own `pg_proc` gave one. We now have an empty one. My first guess, that our answer with no rows had too few columns, was wrong, though it now has them all |
| RPostgreSQL 0.7 | `dbListFields` gave the columns out of order. It has no `ORDER BY`, and PostgreSQL's index happens to give them in order. So we add one wherever it binds |
| R's odbc with dbplyr, not in the tests | Nothing |
| asyncpg, not in the tests | It sends no types, and expects the server to infer them. We say text, so it takes only strings as parameters |

JDBC's `setDate` always failed: it sends `2024-03-01 +01` with no type. Such a value now gets a midnight put in, even if it was meant as text.
Three values were read wrongly in silence: a list with spaces after its commas, bytes in the older spelling, and `'1.2345'::numeric`, which DuckDB rounds to three places.

RPostgres, ADBC and the BI tools themselves have not been tried.

## Known gaps

- A statement that is described before it has values is planned with stand-ins. If the real values give a result another type, the driver is told to prepare again.
- A failed statement doesn't fail its transaction, since there is nothing to undo. It does close the session's cursors.
- Each statement about the catalogues makes a new database, and lists the folders again.
