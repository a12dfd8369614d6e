# Small queries are no jobs

**Problem.** A total over 200,000 rows cost 95 to 225 ms of CPU, 20 of them on the leader's deciding thread, so no office could answer 50 a second.
Little of that was the query. It was six or more log records on nine seats, three synced copies of a ten-byte answer, a watch, and a cancel.
Beside the risk job each also waited for a slot. Ten users evicted each other's workers, and a table of 5,000 files was listed and hashed four times for each query.

## Options

| Option | For | Against |
|---|---|---|
| Make jobs cheaper. Not built | One path | The records and the stored answer are what a job is: it outlives its client, which a printed answer needn't |
| Run it in the client. Not built | No peer's CPU | Every chunk crosses to a laptop, and a command's JVM is always cold |
| The leader runs unlogged jobs. Not built | The scheduler's fairness | The leader still deals and hears every task, and must hold the rows |
| **The client drives the stages, and peers return the output** | The leader answers one question. Workers run the same tasks | A second, small scheduler; and work that is lost if the query proves large |

The direct path decides nothing that a job could not. Whatever goes wrong in it, the client submits the job, so errors have one wording and large steps one cure.

## Whose worker

A worker served one user, since DuckDB is native code and a statement is a user's own text. With 500 analysts who each ask every few minutes, such a worker is always cold.
One worker for all would let a hole in DuckDB give away any table. So a worker serves a **circle**: just the users who may read all of a query's tables.
The leader names it by a hash of their names and the issuer's key. That is a capability, so a peer checks no signature, and it changes when anyone joins or leaves the circle.

A circle has eight homes, by rendezvous hashing. A task goes to a holder of its input, but under 8 MB a home comes first, since fetching that much is quicker than starting a JVM.

Members may send a worker any `SELECT`, so a test calls each of DuckDB's table functions after a fragment that holds a secret. Logging and profiling are locked.
It found one leak: `duckdb_prepared_statements` showed the names of an earlier fragment's struct fields, from statements that were kept for their types. Those are now dropped.
What remains is a hole in DuckDB itself, which could show a member others' statements, and tables that the member may read anyway.

## A table of many files

The version that guards a submit was a hash of the whole listing, for which the leader derived every chunk's key. It is now made of the hashes that folders already keep.
So a client can keep a table's description, plan on it unasked, and have the leader check it with the query. If planning fails on it, the client asks whether it is outdated before it says so.
The ranges of each 64 neighbouring files are joined, so a query of one day in 5,000 tests about 140 ranges.

## What each step gained

`bench/query-rate` asks through a gateway, on 12 peers that share four cores. These are CPU milliseconds for each query, at 20 a second, from single runs on a busy machine.

| Step | Peers | Of that, the leader's thread | Workers | Gateway |
|---|---|---|---|---|
| Direct, with one request for the table's version, and one that waits for a record of the read | 57 to 60 | 5.1 to 5.5 | 42 | 36 to 39 |
| No request for the version, and reads logged in batches. Made together | 27 | 2.7 | 44 | 35 |

**A wrong guess:** that one log record is cheap. The leader hardly noticed it, but each of nine seats and standbys spent 5 ms on each query, in messages, wake-ups and a sync.
So at first only a user's first read of a table in each minute waited for its record, and the rest followed within a second. [That has changed](#every-read-on-record).
Confirming the leader is a round to all of them too, so queries that came within 40 ms shared one. That, and keeping DuckDB's last parse and its types' handles, were not timed by themselves.

**A mistake:** the first rule for "small" counted every column that a scan offers, and not those that are read. No TPC-H query at scale 1 was direct, not even the sixth.

## Against 0.5.0

Old and new ran in turn, three times each, on a quiet machine. Each cell has the median run, and the worst in brackets. This was before that mistake was mended.

| | 0.5.0 | Direct |
|---|---|---|
| 200,000 rows in one file: the rate; the median wait | 20 a second; 0.84 s (1.30) | 60 a second; 0.14 s (0.30) |
| CPU ms for each: peers; workers; gateway | 123; 37; 46 | 11; 30; 20 |
| Of those, the leader's thread | 16 (17) | 1.0 (1.2) |
| One day of 5,000 files: the rate; the median wait | 5 a second; 1.15 s (1.41) | 60 a second; 0.055 s (0.058) |
| CPU ms for each: peers; workers; gateway | 363; 21; 184 | 11; 9; 16 |
| Of those, the leader's thread | 126 (131) | 0.9 (1.1) |
| Five a second beside a risk job of 1 GB: median; slowest 1% | 0.70 s (0.73); 1.20 (1.23) | 0.12 s (0.13); 0.32 (0.33) |
| That job, which takes 1.6 to 1.9 s alone | 2.1 to 2.8 s | 1.5 to 2.0 s |
| Ten users in turn, over one user | 4.5 (5.0) | 1.1 (1.1) |
| TPC-H at scale 1 on eight cores, third round, all as jobs | 11.9 s (12.1) | 11.4 s (11.9) |

The new rates are after 24 s of load, and the old after 16. In the first 8 s on the daily table, whose workers were cold, the median was 0.6 to 1.3 s, and one run refused 10 of 480.
At 150 a second, four cores answered about 85, and the rest were refused. Those that were let in waited 2 s, and the slowest 6.

## Every read on record

A repeated read's entry was lost if the leader died within that second, and `admin reads` appended an empty record just to wait for the last batch.

| Option | Against |
|---|---|
| One entry for each user, table and minute. Not built | An auditor could no longer count queries |
| The client reports again to the next leader. Not built | A command has gone by then |
| **One record for each round, which confirms the leader too** | Each round is now a sync, so rounds are 100 ms apart and not 40 |

A query is judged twice: before the record, only to keep refused ones off it, and behind it for the answer.

## The table that was stored as text

The 200,000 rows cost 30 ms in the worker, and I had blamed the reader of text. But the put should have stored them by column.
A column that rises in the codec's sample of 256 values, and falls once later, took 64 bits for each value. `i % 1000` took 356 kB where zstd took 2.5, so the whole table lost to text.
Line numbers, and days within each customer, have that shape. The codec now chooses again on the whole run.
A table is now also kept if it is up to half as large again as zstd's text, and whole numbers in text have a shorter path. The three were timed together.

`a36e121e` and `843a6ca1` ran in turn, three times each, on four cores, while the cliffs' scripts had the machine's other cores. Each cell has the median run, and the worst in brackets.

| At 60 a second | Before | After |
|---|---|---|
| 200,000 rows: median wait; refused of 480 | 1.7 s (2.0); 25 (51) | 0.14 s (0.64); 0 |
| CPU ms for each: peers; workers | 16.7 (18.6); 42.1 (43.7) | 12.5 (14.9); 15.2 (17.3) |
| One day of 2,000 files: median wait | 0.064 s (0.073) | 0.101 s (0.158) |
| CPU ms for each: peers; workers | 12.1 (12.8); 10.1 (11.3) | 11.9 (13.6); 9.3 (10.6) |
| Five a second beside the risk job: median; slowest 1% | 0.09 s (0.14); 0.24 (0.33) | 0.07 s (0.07); 0.16 (0.22) |

So the record costs no CPU that these runs can show, and about 40 ms of waiting when queries come thick.

## What stands in the way

- The aim was 25 ms on the cluster, and the daily table takes 21. The other took 28 in the runs above. Later, after 30 s of load on quiet cores, in turn, it took 24.5, 27.3 and 23.4; and 19.6, 22.0 and 20.6 once [only a file's head was text](clustering.md#why-an-aged-table-was-slow). The workers' part fell from 13.4 to 10.1. The peers' 11 have no one large part: messages, the log, the task's folders, and what twelve idle peers spend anyway.
- The gateway's 16 to 20 ms are mostly DuckDB's planning, of which one gateway does one at a time.
- A command starts with no description, so it lists every file. So does a client's first query after each change.
- A query that reads over 2,000 files is a job, and still pays for each.
- A small query that computes for over 5 s loses that time.
- A host that is slow but alive keeps its task for those 5 s. No second one is asked meanwhile.
