# A query that doesn't fit starts again, stepwise

**Problem.** Five ordinary queries failed for their size alone, each by another rule of the cutter: NULL keys in an outer join, a large `OFFSET`,
Parquet text that packs a hundredfold, a small table times 600 months, and a worker that aborted. Every rule guesses a size: from a file's bytes,
from each chunk's first rows, or by taking a join to give no more than it reads. A rule for each miss would leave the next one.

## Options

| Option | For | Against |
|---|---|---|
| Let DuckDB spill. Not built | Little code | It would have to open files. One task still does all the work, on one PC's disk, and lists and windows of long text don't spill well |
| Better guesses: each column's bytes at the put, samples of both sides. Not built | No second try | A computed column or a join undoes them, and each sample costs every query a stage |
| Always measure before each step | One way to cut | It is the chosen cut, used always: several times the stages, and a stored copy of every step's rows |
| Cut only the failed stage's nodes again. Not built | Keeps finished work | Nearly all stages belong to the node that reads them, so the nodes to redo are mostly the whole plan. Stages would need names that outlast a cut |
| **Guess first; at the first task that can't fit, start again and guess nothing** | Queries that fit pay nothing | The first try is lost, and the whole query is slower, not only its large step |

## The stepwise cut

A task that can't halve further says so in its failure. The leader logs that the query drops its stages and sets `CutLimits.stepwise`; one PC's word is enough, since only time is at stake. Then:

| Step | How it comes to fit |
|---|---|
| Any | Each step that holds rows has a stage to itself, and reads stored rows of known size. Nothing is left to one task for being small |
| A map | Halves its splits, and then its rows, down to one |
| A reduce | Has 65,536 buckets instead of 64. It counts their bytes and halves by weight, so two cuts set a busy key apart |
| A sample | Looks at every row, and picks by bytes. Rows are stored with their numbers first, so equal ones spread |
| A join | Holds the side that it preserves, in any parts, and streams the other past each. So no key is too busy. `FULL` is a `LEFT` and an `ANTI` |
| `IN`, `ASOF`, a scalar subquery, a join with no equality | DuckDB holds their right side. Each part of it meets the left's distinct values, and each left row looks up what the parts found |
| `LIMIT`, `OFFSET` | A filter on `row_number`, which lanes spread. A large one goes that way at the first try |
| Ranks and running totals where too many rows tie | The window runs over the ties' totals |
| `EXCEPT`, `INTERSECT` | By counts |
| `DISTINCT` in an aggregate; `ROLLUP` of percentiles | One call, and one set, at a time |

What made the join simple: rows that lie "anywhere" are already a promise that all later steps of the fragment accept any sharing out. So marking a source divisible needs no further proof.

## The abort

DuckDB 2.0 counts a chunk's texts towards its limit, and `duckdb_unsafe_vector_assign_string_element_len` lets the exception escape into Java's frames.
Pointing at memory of our own was rejected: nothing says how long DuckDB keeps such a pointer. A vector from `duckdb_create_vector` is outside the limit, and is freed by DuckDB's own count of references.
My first test filled the memory with blocks of uneven texts, and never crashed in 20 seeds. One block that is larger than the limit always did.

## What the seeded test found

`LittleMemoryTest` gives DuckDB 22 MB, and tables of 25 to 35 MB whose texts the plan knows nothing of. The first stepwise cut, which already answered the five queries, failed 4 of 52 statements:
a rank over two values, a `ROLLUP` of percentiles, and two sorts by texts of 30 kB, where the *sample* was as large as the table. After those fixes, 87 further statements passed, 52 of them nested; 42 of the 87 started again.

On a cluster with 64 MB, a sort by texts of 256 kB still failed, since even a thinned sample didn't fit. Such a sample now keeps only each key's start.

A join with no equality costs the product of its sides' parts: with 64 MB, an `ASOF` join and a two-column `NOT IN` of 3 million rows with themselves each took 110 s, on four overloaded cores.

## What can still fail

- The rows of one key in `list`, `lag` and the like. That takes both tries to find out. Lanes that overlap could spread `lag` and short frames, but aren't built.
- A constant of millions of values, as in `SELECT unnest(range(30000000))`, which the planner works out whole. It is refused, after up to a minute.
- A page of a Parquet file that is larger than a task's memory.
- A sort of over 4,096 ranges that each pass a task's memory, or one whose keys are a hundredth of that memory and differ only near their ends.
- A recursion that joins a large table or whose rows bear on each other, and a `FULL ASOF` join's busy key.
- 2,048 rows that one input row becomes, if they are then made very long in the same stage.

## Who decides

At first every seat read the worker's flag in the record of the failure, and started again by a rule of its own. The leader now decides, and logs only that.
In the simulator's seeds from 6,500,000, one task in ten proves too large until its query is stepwise. 121 of them found no fault.
