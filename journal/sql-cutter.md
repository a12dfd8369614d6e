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
