# What drivers are told, and what their values mean

**Problem.** With JDBC's defaults, the sixth run of `max(paid) * ?` gave 562949953421314 for 300 × 1.05. ODBC rounded bound
amounts or refused `paid * ?`, and settings were accepted and ignored. Each came from taking something for harmless.

## Columns

| Option | Outcome |
|---|---|
| Fix a statement's columns at its first description, as PostgreSQL does | psycopg prepares at its sixth run, and would fail when a factor went from 2 to 1.05, since our types follow the values |
| **What was last told binds each run that isn't described again; a statement's own description binds all** | Chosen, as `PgPromise`. The error names PostgreSQL's routine, at which JDBC prepares again unseen. That run is asked twice |

A decimal has no stated size if a parameter can sway it. Otherwise its size is part of the promise, as its name is.

## Parameters with no type

| Option | Outcome |
|---|---|
| A number if it looks like one | `code = ?` with `007` would match `7` |
| Rules by syntax, such as "beside `*`" | They miss `VALUES` in a join, and `UNION` |
| Follow each value through the plan | It needs a rule for each operator |
| **Bind with each reading, and count the conversions to and from text** | Chosen, as `UntypedParameters`. The others are NULL meanwhile, so each is tried alone. The same count now finds typed text that would be rounded, however far away |

A NULL also makes DuckDB drop the call around it, so those that stay text are tried again beside the others' values.
It costs two to four bindings, without optimising, for each parameter that spells a number. Those of one `IN`, `OR` or column of `VALUES` share them. This has not been timed.
A text such as `{a,b}` that a function takes both ways is refused.

Wrong guesses: that an empty list was a harmless stand-in when describing (it tied with text, and was refused), and that a binary value with no type is text (ODBC sends bytes so).

## Casts

`FLOAT` becomes `DOUBLE`. A value cast to a bare `NUMERIC` loses the cast, a divisor becomes `DOUBLE`, and a column `DECIMAL(38,12)`. With 18 decimals, a product of two would overflow at 100.
Keeping a column's own type needs the binder's help, and is not done. SQLAlchemy's `//` arrives as `/`, and can't be told from it.

## Listings

Finding every table's columns for each listing is simplest, but may run a job for each table in the store. `PgNamedTables` keeps the short cut only
for a condition that every row must meet. PostgreSQL's log showed that SQLAlchemy also reads columns for keys and indexes, and R by way of `pg_tables`.

## Settings

Only listed ones are accepted. JDBC sends its PC's zone unasked, so refusing that would shut it out of most offices. It is told UTC in reply.

## Test

`PostgresIT` asks a real PostgreSQL and the gateway the same, with seeded values, through JDBC, ODBC, psycopg 2 and 3 and SQLAlchemy, while tables change.
