# SQL's front end: whose plan, and how much of the optimiser

**Problem.** A query must give DuckDB's answer or a refusal, though its parts run on many PCs. So DuckDB binds and optimises it over stand-in tables,
we read that plan as JSON, and tasks bind printed fragments again. A meaning can change at each of those steps.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How the plan names columns | An id for each. Projections that only reorder vanish, and pruning is one pass | DuckDB's places, which a trial had to renumber at every join |
| Its shape | A flat list of nodes. TPC-H's largest is 3 KB | A tree: protobuf reads only 100 levels |
| Unknown fields | Note every field that is read, and refuse the rest | A list for each node, which could name a field that nothing reads |
| Rules on the order of rows | On the parsed statement | On the plan, which has DuckDB's own `first`, and turns a correlated `OFFSET` into a window. That one got through, and gave 43 for 44 |
| Parameters | A variable, read where the parser found `$name` | Serialising a plan with a parameter is an internal error in 2.0.0. A spliced `1` in `ORDER BY` would mean a column |
| A typed `1.5` | A number | Text, which SQL converts to the other side's type, even a whole one |
| `ORDER BY` | Put off until a `LIMIT` or the answer needs it | A node, which would gather every sorted subquery in one task |

## The optimiser: a list of what is on

I began with eleven passes off in the planner and eight in tasks. TPC-H, TPC-DS and the random statements all passed, and I took that to be enough. It wasn't.

As a one-off, I ran 6,696 queries from DuckDB's own test suite, of a later date than 2.0.0, against plain DuckDB: 5,539 agreed, 1,053 were refused, 22 failed loudly and 82 differed.
Most of the 82 were ties, bare limits, or collated columns, which no stored table has. These were real:

| Case | Cure |
|---|---|
| `LEFT JOIN b ON a.i = b.i AND b.n IS NULL WHERE b.i IS NULL` gave no rows for two | Name the passes that are on: 18 of 46 in the planner, 5 in tasks |
| A task's second round of optimising moved a cast to rows on which it failed; another pass compared text with a BLOB | The same |
| `GROUPING SETS ((), ())` with a distinct count gave 0 for 7 | Refused |
| `s[2:]`, and `string_agg(DISTINCT s, '&')`, didn't bind again | Their arguments are restored |

Plain 2.0.0 has that join bug too, if `b` is a subquery with a `LIMIT`. So a pass's bug shows or hides with the plan's shape, and our shapes differ from DuckDB's.
Where plain DuckDB is wrong for that reason, we now differ from it. Bugs in its binder we share: `GROUP BY 1, x ORDER BY -x` sorts by a constant.
After the cures I reran only the files that had failed.

## Traps that the JSON hides

- A percentile's fraction is a DOUBLE in the arguments, and exact only in the function's own data. The DOUBLE picks another row.
- Views' names ignore case, and paths don't. `'/t'` beside `'/T'` is refused.
- Under a lateral table function, columns are not resolved to places.

Each of 24 rules of the planner and the cutter was removed in turn. Two removals failed no test at first, and got tests.
