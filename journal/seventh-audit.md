# Tables, drivers and stored simulations, from the outside

A model that had written none of 0.6.0 read its new code, tried it on local clusters as a user would, and gave [the outside audit](outside-audit.md) the part `bank`.
All of it ran on four cores that other work shared.

## What is promised, and how it is checked

Two users move money between a table's rows, while its owner syncs days into it, erases them and compacts. A fifth of their commands are killed, and a fifth repeated.
Each change adds rows that name it. So a reading says which changes it has seen, and from that follows each of its 3,000 balances.

| Promise | Check |
|---|---|
| A statement or a synced day is whole, and with a token acts once | Every row of every reading |
| Changes are serial, and a reader sees all that were acknowledged before it began | The readings form one chain, in the order of their times |
| All readers agree | A small query, a query's job, a script, `get --table`, psql, an S3 client, snapshots and a restored one |
| Writers wait their turn | No statement is refused |
| A right holds until it is taken away, also through a gateway that has the table cached | The guest's readings, against the times of `share` and `unshare` |
| An erased row is in no later reading, of a snapshot either, and at last nothing remains | The same readings, and `table erasures` |
| A stored simulation outlives its client, and each item gives once what a new process would | Items that leave marks in globals and in the environment, or raise |

`bank-lies` plants five faults, such as a statement without its token, and each must be caught. Leases have no promise of their own: every job here has them.
An older checker, which is not in this repository, judged names, trash, snapshots, rights, quotas, jobs and backups against a model, under such faults and full, frozen and drained disks.

| Commit | What ran | Peers | Seed | Calls | Faults | Violations |
|---|---|---|---|---|---|---|
| 52ba48a8 | `bank`, `bank-churn` and `bank-lies`, with no erasures yet | 7 | 1 | 818 | 62 | 7 |
| 4e5f5716 | `bank` | 7 | 2 | 298 | 12 | 0 |
| 4e5f5716 | The older checker | 7 | 1 | 757 | 14 | 2 |
| dca95777 | The same, corrected | 7 | 1 | 946 | 19 | 0 |
| dca95777 | `bank-recovery`, in which no erasure was drawn | 12 | 3 | 265 | 4 | 0 |
| 572ed953 | `bank`; and `bank-lies`, which caught all five | 7 | 4 | 432 | 18 | 0 |
| 572ed953 | `bank-churn` | 7 | 5 | 571 | 48 | 0 |
| 572ed953 | The older checker | 7 | 2 | 417 | 5 | 0 |

Of the first seven, four were writers that didn't wait. Three were the driver's: a script's job on a table that its own user is changing needs `--current-input`.
The older checker's two followed syncs that 0.6.0 refuses, as its changelog says, and its model took for done. It now gives `--keep-both`.

## What was found

| Fault | Found by | Cure |
|---|---|---|
| **`sync` doubled every row** of a table that `CREATE TABLE AS` had filled, which is how the manual says to change a column. So did syncing one day's folder alone | Reading what the table remembers of its loads | It is refused without `--keep-both` |
| **Items drew the same numbers** from DuckDB's `random()`, as they once had | That bug's old script. Its test had only Python's generators | [No unknown native code is imported ahead](simulations.md) |
| **Items saw each other's changes** to a package's objects, and to anything at all if the code came from `exec` | Reading the rule for "only computes" | A shared fork watches what the code can reach |
| **A partition's rows were left out** if its value ended in `.partial`, or got another value from a folder above the output | Awkward values, read back | Dots are escaped, and such an output is refused |
| Drivers' parameters: bytes without `\x` lost two letters, `{a, b}` kept its space, and `'1.2345'::numeric` was rounded. JDBC's `setDate` always failed | Reading, and a client outside UTC | [As PostgreSQL reads them](postgres-protocol.md) |
| `INSERT ... (VALUES (1), (2.50))` stored the text `1.00` | Some 80 odd statements, against DuckDB | Each cell is cast by itself |
| A writer gave up on a table that another user was changing | `bank`. The fault test's writers were all one user | The refusal names the job to wait for |
| A `MERGE` with `THEN ERROR` failed though no row reached it | The odd statements. The random test seldom draws an `ERROR` | The error is raised after the join |

Most came from two features meeting, or from a second user. The parts that had a differential test of their own were sound: nothing was found in stored types, clustered joins and look-ups, the new reader of Parquet,
cached tables after a change or an `unshare`, or the rights of a query that is planned late.

These stay, and the manual says so: a token is forgotten after 500 jobs, a late plan has its views as they were at the submit, and an erasure leaves counters' names.
An `UPDATE` may use a window or `unnest`, which DuckDB refuses.

## The switch from 0.5.0

Seven PCs ran the real package of 0.5.0, with that of a36e121e unpacked beside it on six. At the switch one job was running, one waited for it, one had failed, and two PCs with data were off, one of them a seat.
All three jobs committed the right lines, the failed one by a retry. The other PCs switched when they came back or got the release.
Files, a snapshot, the trash, rights and a stored answer were as before. A sync stored nothing again, the backup went on, and kept state was used from the second run.

## The scripts of bugs that were fixed

Each of 396 scripts shows one bug that 0.3.0 to 0.5.0 fixed. **Only 122 were run,** for want of cores: those of jobs, the shuffle, retries, purges and Python first, on builds from a36e121e to dca95777.
117 held at once, and DuckDB's random numbers had come back. The scripts of the 16 bugs that were open at 0.5.0 all hold.

| Script | What became of it |
|---|---|
| A full disk is blamed on the job | Its disks stay under 1 GB free, where every output is now doubted. It holds when room comes back |
| A job prints the seats' key | The job now fails on its "Permission denied". It holds with `--allow errors` |
| Six drains hang | The drains did not overlap, so it showed nothing |
| The gateway after a step of the clock | It needs libfaketime, which was missing |
