# Three cliffs in SQL: range joins, sorts and a window's busy key

**Problem.** Each took 6 to 300 times as long as a neighbour that does about the same work.

Three peers of one slot ran on four cores of a quiet machine, old and new in turn, three times each. These are seconds from submit to commit: the median, and the worst in brackets.

| Query | Neighbour | Before | After | Change |
|---|---|---|---|---|
| 500,000 rows joined by `BETWEEN` with 20,000 bands | By equality: 0.11 | 33 (35) | 0.41 (0.43) | DuckDB is told each source's rows |
| With 2,000 and 200 bands | The same | 3.8 and 0.53 | 0.46 and 0.41 | The same |
| 10 million rows stored in order | As they are: 2.2 | 13.8 (14.3) | 4.9 (4.9) | A binary search for each row's range, and a sample of chunks' first rows. Made together. The maps went from 25 task seconds to 4.7 |
| `row_number` on 20 million rows, 30% with one key | Even keys: 2.9 | 17.8 (18.6) | 7.3 (7.8) | The same search for each row's lane |

**Range joins.** DuckDB took each source for one row, and so compared every pair. Setting its thresholds to 0 was rejected, since a join with one row of limits would then sort the large side.
With true counts it chooses by itself. Its merge join took 0.85 s for 200 bands and its IE join 0.59, in plain DuckDB on a busy machine, so the change-over was moved from 1,000 rows to 100.
What is left is that sort: plain DuckDB took 0.46 s by `BETWEEN` and 0.03 by equality. Turning bands into cells of an equality join would avoid it, but wide bands that overlap multiply, and choosing the cells needs a stage, which costs as much as the whole query.

**Ranges and lanes.** An `ASOF` join sorted all of a map's rows to look up a few dozen bounds. A tree of `CASE` would be quick too, but the cutter knows only a stage's size, not its values.
So `range_in_source` reads the bounds from a broadcast, as the Bloom filter's function does.
A window's lanes use it with the partition's hash before the order. Sort keys of the partition itself would have been wrong: 1 month equals 30 days, and their keys differ.
After those runs, rows of partitions with no lanes were spared the sort key, by a Bloom filter of the busy ones. That has not been timed.

**Long `IN` lists.** At 50,000 values the planner's 256 MB ran out, and it now has 2 GB. Each task then took 10 s to bind 100,000 casts, on a busy machine, so a list of over 500 now reaches it as one text.
Planning such a list still took 20 s there, in DuckDB's JSON. Showing DuckDB a shortened list was rejected: it folds constants, and could decide a condition on the short list.
