# SQL's cutter, and its seam with the runtime

**Problem.** A query is a chain of ordinary jobs. Joins should be chosen from true sizes, and a new leader must be able to carry a query on without DuckDB.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where it lives | A module on `format` alone, under `core`'s rule of no thread, file or clock | Beside DuckDB: `core` could not then use it |
| DuckDB's jar | Not packed | Packed: 80 MB more for every build |
| State | None. Each call cuts the whole plan again from the committed sizes | A cursor, which the log would have to hold |
| Stages' numbers | By the node that makes them | A counter, which would depend on the order of commits |
| A fragment | SQL text, which a task checks is one SELECT of the declared types | Nodes that workers print: more to keep in step, and the types need checking anyway |
| Averages and moments in two steps | DuckDB's exported states, as structs | A sum over a count, which differs in the last digit |
| A small side that can't be broadcast | It still filters the other side, by a semi-join | A Bloom filter, which needs more of the runtime. It would also serve sides that are not small |
| A join's hot key | An extra key column, made in SQL | Special routes: two copies of a row could meet in one reduce |
| Dealing out hot rows | By each row's hash | By its number, which a second attempt might not repeat. So identical rows are not spread |

## Figures

TPC-H at scale 0.3, on one thread with blocks in memory, and tasks of 2.4 MB. One run each, on a busy machine. Plain DuckDB took 0.8 to 0.9 CPU s on its own tables.

| Limits | Jobs | Rows exchanged | CPU s |
|---|---|---|---|
| No broadcasts | 121 | 25.3 million | 9.2 |
| Broadcasts up to 1.5 MB | 101 | 3.6 million | 3.9; 5.0 cold |
| And small tables read whole, with no job to filter them | 88 | 3.5 million | 4.5 |

Planning took 21 to 24 ms a query, warm. The chain's time includes the test's own routing, and nothing has been tuned.

## What is left

- Queries 7, 9 and 21 each exchange half a million rows. A Bloom filter may cut that.
- A `WITH` that is read twice costs a job even if the whole query is tiny, and so does sorting a small `GROUP BY`.
- A distinct count beside other totals uses DuckDB's rewrite, which reads the input once for each.
- Percentiles of a few huge groups, and a window over a hot key, need one task's memory.
- `source(N)` gives all its columns, so a sample reads more than it needs.

I first tested the cutter over JDBC, with tables in place of sources. Moving the same tests onto real blocks found at once that I had a list's start and length the wrong way round.

## Finer rules and figures

[The manual](../docs/queries.md) has the common case. Figures that name no release may be from one before 0.4.0.

This page is for developers. [A query](../docs/sql.md) is cut into a chain of jobs, its stages, whose tasks run fragments in DuckDB.

A statement gets DuckDB's answer on the same rows, or a refusal that says why.

| Step | Class | Gives | Loads DuckDB |
|---|---|---|---|
| Describe a table | `QueryTables` | Its types and size, from the [stored schemas](../docs/formats/schemas.md) | No |
| Plan | `QueryPlanner` | A [`QueryPlan`](../format/src/main/protobuf/sql_plan.proto) | Yes |
| Cut | `Cutter` | The jobs that can start, given the sizes of those that have committed. Each is a [`SqlProgram`](../format/src/main/protobuf/sql.proto) | No |
| Explain | `QueryExplanation` | Those jobs, as text | No |
| Run a fragment | `FragmentRunner` | [Blocks](../docs/formats/blocks.md) of rows | Yes |

Both databases can open no file, address or extension, and never spill. Times are in UTC, and the planner reads the clock once.
A table is a path or a pattern in single quotes. A parameter, such as `$asof`, is bound as a value.

### The cut

| Node | Rule |
|---|---|
| Join | The side that should be smaller runs first. It is broadcast if it proves small, unless the join preserves it. Otherwise both sides are shuffled, the larger through a Bloom filter of the other's keys |
| A join's hot key | If the larger side is a table or an intermediate of 16 tasks' worth or more, a sample finds it. Its rows are dealt out, and their matches copied |
| A join with no equality | One side is broadcast, whatever its size. A `FULL` one runs in one task |
| `IN` as a value, `NOT IN` | A large list is shuffled, and each task is told whether it is empty or has a NULL |
| `GROUP BY`, `ROLLUP`, `CUBE` | In place if the rows lie by the keys. Else in two steps, for the totals in `PartialTotal`. Else all of a group's rows go to one task. A small one stores its partial totals, which one task finishes if they prove few |
| A `GROUP BY` on 32 tasks' worth or more | Tried first on each task's first rows. If hardly any fall together, the rows are shuffled whole: by the next grouping's keys, if none of those is busy |
| Window, `DISTINCT`, `EXCEPT`, `INTERSECT` | Shuffled by their keys |
| A partition, or a percentile's group, of over 8 tasks' worth | Cut into lanes by a sample. Each is told the totals of those before it |
| All of a query on 30 MB and a million rows or less | One task |
| `UNION ALL` | Each side keeps its own maps |
| `LIMIT` | The first rows of each task, and then one task. A large one is a filter on `row_number` |
| Any, after a task has run out of memory | [Stepwise](sql-stepwise.md) |
| `ORDER BY` | Ranges from a sample, unless one task can hold the answer |
| A `WITH` that is read twice | Stored once, unless it only filters a table |
| `WITH RECURSIVE` | Each task runs the rounds for its own rows, if no row bears on another and all else is small. Otherwise one task does |
| A `PIVOT` with no list | The client asks for the values first, on the same version of the tables |

### On the cluster

| Where | Class | Does |
|---|---|---|
| Client | `Queries` | Plans, submits the plan as a job, and reads a printed answer |
| Seats | `LoggedQueries` | Freezes all the tables in the submit's one record. Keeps each committed stage's output as a nameless file, until the query ends |
| Leader | `QueryDriver` | Cuts the plan again when a stage commits, and logs the start of those that are ready |
| Leader | `Intermediates` | Keeps three live copies of each, and has a lost one made again |
| Worker | `StageTask` | Runs a map or a reduce, and halves its splits, their slices or its buckets if DuckDB runs out of memory |

A stage is an ordinary job to the scheduler and the ledger, with a negative number (`StageIds`) and no history of its own. Its broadcasts are shipped files.
Only the last stage publishes, under the name that the query reserved. An answer with no output stays nameless, with no tags or parity, until its client has read it.

A stage that runs again may break ties otherwise. So every stage that started after its commit runs again too. A quarantine or a switch of release voids all committed stages.

### Tests

`tools/test sql` compares chains in one process with plain DuckDB, and `SqlIT` and `SqlFaultsIT` do so on clusters. Run these too when DuckDB's version changes:

    tools/test RandomStatementTest -Dstatements=3000
    tools/test TpcDsTest -Dslow=true

The TPC-H and TPC-DS tables come from Trino's generators, and the queries from Apache Spark's test jar. Maven fetches all three, under the Apache licence.
They test answers only, and are no TPC results.
