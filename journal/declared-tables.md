# Declared tables

**Question:** how can rows change, when files can't? [The user's page](../docs/tables.md) and [the format](../docs/formats/declared-tables.md) say what was built.

| Option | Verdict |
|---|---|
| Rewrite the files that a change touches | Scattered corrections touch every chunk, so it writes the whole table each night |
| Vectors of dead rows on any file | `get` and `sync` need the bytes, and reading options change which rows exist |
| A table of typed blocks | Java jobs and scripts would need a third reader |
| **A folder of ordinary parts, with vectors** | One filter in `RowReader` serves every reader. Repair, parity, quotas and backup need no change |

## Choices

- **Every change is one `SELECT`** of the row that dies and the row that is born, so it has the planner's safeguards. DuckDB gives no syntax tree for `MERGE`, so we split the clauses ourselves.
- **One writer at a time,** by the reservation that an output has anyway. The commit is a job's ordinary record. Conflict rules, as in Delta, would need a test each.
- **A row's number is its part and its line,** and isn't stored. It is only good for one version, which is all that one writer needs.
- **The head lists its files, and no name is used twice.** So a recovery may put any versions side by side: the newest head wins.
- **A statement writes only the vectors that it touches,** and the latest folders of them once those rival an older one in size. At first it wrote all, which is about 0.2% of a table with 5% dead. It still reads all.
- **The hash is MD5's,** since DuckDB's own may change between releases.
- **`sync` stages files and then inserts them,** so its checks for bad files hold unchanged. It writes a load twice.
- **`snapshot restore` shares the snapshot's objects.** At first a file that was also in the trash counted twice in a quota. A restore now marks both, and `Twins` charges each content once. Counting every file by its content would have cost each seat a map entry for each.

## Compaction

A clustered table is rewritten by a window of hashes that goes round. With 0.1% of rows corrected and 1% compacted a night, the dead settle at about 5%.
An unclustered table gives up its most wasteful parts first. A part that is larger than the whole share waits until a tenth of it is dead, or a small table would be rewritten every night.

## Vectors in the night

The fear was that a full scan, with half of the PCs away, would rebuild millions of small vectors from parity. We played `sim --full-size --peers 1000 --data 15TB`, a quarter of the full night, with 57% of the PCs present.
A patch made the history a table: 12 chunks to a part, and an 80 kB vector for every part, 40 in an object. One seed each.

| | Plain files | A table with vectors |
|---|--:|--:|
| Job, minutes | 5.33 | 5.39 |
| Chunks rebuilt | 2,619 | 2,619 |
| Objects of vectors rebuilt, of 1,421 | | 128 times |
| Leader: cores, MB sent, MB of heap | 0.72, 334, 91 | 0.76, 834, 161 |

So vectors get ordinary copies and parity. The leader's traffic is what to watch at full size, which wasn't played.

## What went wrong

Recovery names the newest commit first, and nothing can be named inside a table, so earlier commits' parts went to `/recovered-2`. Only the test that destroys every catalogue showed it.
