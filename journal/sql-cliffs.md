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
What was left was that sort: plain DuckDB took 0.46 s by `BETWEEN` and 0.03 by equality. The second round, below, avoids it.

**Ranges and lanes.** An `ASOF` join sorted all of a map's rows to look up a few dozen bounds. A tree of `CASE` would be quick too, but the cutter knows only a stage's size, not its values.
So `range_in_source` reads the bounds from a broadcast, as the Bloom filter's function does.
A window's lanes use it with the partition's hash before the order. Sort keys of the partition itself would have been wrong: 1 month equals 30 days, and their keys differ.
After those runs, rows of partitions with no lanes were spared the sort key, by a Bloom filter of the busy ones. That has not been timed.

## The second round

`a36e121e` and `843a6ca1` ran in turn, three times each. Each script had four cores, and all ran at once. These are seconds, and each script's own ratio to its neighbour: the median, and the worst in brackets.

| Query | Before | After | Ratio before | After | Change |
|---|---|---|---|---|---|
| 20,000 bands | 0.72 (0.81) | 0.17 (0.19) | 3.5 (5.8) | 1.4 (1.6) | Grids |
| Stored in order | 6.0 (7.0) | 4.9 (5.9) | 2.1 (2.6) | 2.2 (2.4) | The search compares words, and vectors of 8 bytes are copied whole. The maps went from 5.3 task seconds to 3.7, but the neighbour gained too |
| A window's busy key | 10.6 (11.4) | 6.5 (7.4) | 2.8 (2.8) | 1.9 (2.1) | The same, and a lane's number has 4 bytes. Made together |
| 100,000 files of ten rows | 6.7 (7.3) | 6.1 (7.8) | 69 (70) | 78 (86) | Smaller buffers for each file. No gain shows |
| Ten users; one slow disk; long tasks beside queries | | | 1.0 to 1.1 | 1.0 | None |

**Grids.** I had thought that cells need a stage to choose their width, and that wide bands multiply. Neither holds if each band takes the power of two just above its own width.
It then lies in two cells at most, and a value looks up one cell for each width that is in use. The join's own conditions still decide, so rounding can only add candidates.
It is for inner joins with a small side of 32 bands or more. A left join would give an unmatched row once for each width, and still sorts.

**The lane's width.** The profile had 16% in `memcmp` and its caller, which the even query lacked. Its sort key had 36 bytes, and the even one's 27, so I took DuckDB's quick sorts to end at 32. A query with one more key is over that either way.

**A sort stays at about 2.2.** It must write the same text as the copy, and shuffle and sort besides. No function has over 7% of its profile.

A later profile has the sort at about a quarter, finding each row's range at a tenth and the shuffle at a tenth; the rest is the copy's own work. Six more quiet runs gave 2.0 to 2.4. Keys of 32 bits would make the sort cheaper, but only a table's ranges could vouch for them, and that wasn't tried.

**Small files stay a cliff.** Each file has a key, a header and a verdict of its own. A worker spends about 0.2 ms on it, spread over opening its pack, telling its kind and reading its header.
The peers spend 0.1 ms, mostly the leader in deriving keys for the listing and for the orders. Twice the single file's time would leave 6 µs of CPU for each.
Only a pack that is one split could come near, and a pack's files may have different readers. That isn't built. The cure today is `CREATE TABLE ... AS`, or a `sync` into a table.

**Long `IN` lists.** At 50,000 values the planner's 256 MB ran out, and it now has 2 GB. Each task then took 10 s to bind 100,000 casts, on a busy machine, so a list of over 500 now reaches it as one text.
Planning such a list still took 20 s there, in DuckDB's JSON. Showing DuckDB a shortened list was rejected: it folds constants, and could decide a condition on the short list.

## The third round: small files

`a705a2cd` and this ran in turn, three times each, on four quiet cores. 100,000 files took 6.8, 8.8 and 8.7 s before, and 4.4, 4.7 and 4.7 after: **53 times** the single file's 0.09 s, where it was 79.
Each change is given by its share of a profile before and after, on a busy machine. The workers went from 9.0 CPU s to 3.9.

| Change | CPU s before | After |
|---|--:|--:|
| A task decodes a pack once, and not once for each of its 128 files | 1.9 | 0.1 |
| Buffers of 1 kB for a file's start, where the library cleared 16 | 0.6 | Not seen |
| A header's other spellings are made only when a row or a name needs them | 1.0 | 0.4 |
| Only the signatures that the first byte allows are tried | 0.6 | 0.2 |
| One feed for all of a map's splits, so a block has 2,048 rows and not 10 | 0.5 | 0.3 |
| The leader derives a pack's key once in a row | Half of its derivations | |

Jobs get all but the feed.

**A pack as one split was weighed, and not built.** It would save the search for splits, which is under a tenth of what is left. Each file would still need its own key, since a pack's files may have different readers, and its own verdict and path.
The leader's one thread now bounds the query, at about 40 µs a file: a third to derive keys and make orders, and the rest to freeze the input, list it and count winners. Twice the single file's time leaves 2 µs.
Only a merged copy could meet that, and `CREATE TABLE ... AS` makes one.

## At the release

Each script ran three times at `5422563c`, on four quiet cores of its own.

| Over its neighbour | Runs |
|---|---|
| Range join | 1.7, 1.7, 1.3 |
| A window's busy key | 2.2, 2.0, 2.0 |
| Stored in order | 2.0, 2.2, 2.4 |
| 100,000 files | 42, 48, 41 |
| Ten users; one slow disk; long tasks beside queries | 1.0 in all |

At 60 a second a small query then cost the cluster 23.7, 22.1 and 21.8 ms, and one day of 2,000 files 21.2, 19.8 and 19.0.
One run on shared cores, under a load of 75 to 300, gave 2.2, 2.1, 2.9 and 53 for the first four, and 18 to 41% of those queries went unanswered.
