# What actuaries ask, and what was refused

**Problem.** TPC-H and TPC-DS passed, but neither was written for reserving. So I wrote 45 more statements: triangles, currency joins, earned premium, layers, tail values and the like.
None gave a wrong answer. But 19 got none, and reading the cutter showed that ranks and percentiles over all claims would fail on a large table.

## Refusals

| Construct | Now | Rejected |
|---|---|---|
| `WITH RECURSIVE` | One task runs all the rounds, and holds what they read. If rows never meet, as in a run-off of each policy, every task does so for its own | A job for each round: 120 months would be 120 jobs |
| `PIVOT` with no list, the usual way to write a triangle | The client asks for the values first. Both queries name the same version of the tables | Finding it in the syntax tree: DuckDB gives none, since it makes two statements. An ENUM, as DuckDB does it: `ON x IN name` parses as `contains` |
| Lambdas, `list_sum` and its like, `histogram`, `fill` | Printed like any call. A MAP lies as a list | |
| `LIMIT 1%`, or by a subquery | A filter on `row_number` | |
| `VALUES` with columns or subqueries; `unnest WITH ORDINALITY` | Lists, unnested side by side | |
| `ENUM`; `list()` with no order inside `list_sort` | Still refused | |

Plain DuckDB 2.0.0 fails on an open `PIVOT` that has a parameter, or that reads a `WITH` from inside another.

The 47 statements that were kept are in `actuarial.sql`. They were also run once on three peers and about 58,000 generated claims, with the default limits and with tiny ones. All were equal.

## Partitions too large for a task

One task holds some 8 million rows of a window, which is 1 GB of claims.

- **Ranks and running totals.** A sample cuts each large partition into lanes in its order. One pass totals each lane, and a lane's own ranks are then moved on by what came before it. Small partitions have no lane, so the totals can be broadcast.
- **`sum(x) OVER ()`** is a `GROUP BY` and a join, with no sort.
- **A percentile** counts each value's rows, takes a running total of the counts, and picks. I had first planned to sort only the lanes that hold the wanted positions. But if a third of the payments are 0, one lane has them all; counting first has no such case.
  A decimal is cut short in DuckDB's own steps.

The first run on real processes failed with 48 MB: a chunk of an intermediate packs so well that its rows didn't fit one map, and a map could halve only its list of chunks. It now halves a chunk too.

## What is left

- `lag`, `lead`, moving frames, `mad`, and percentiles under `ROLLUP` still need one task for a group. So do millions of rows that tie in a rank.
- There are 4,096 lanes at most, which suits about 500 GB of the columns that are read.
- `--after` waited in the client, until [a task could plan](late-plans.md).
