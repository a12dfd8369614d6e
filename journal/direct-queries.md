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

## A table of many files

The version that guards a submit was a hash of the whole listing, for which the leader derived every chunk's key. It is now made of the hashes that folders already keep.
So a client can keep a table's description, plan on it unasked, and have the leader check it with the query. If planning fails on it, the client asks whether it is outdated before it says so.
The ranges of each 64 neighbouring files are joined, so a query of one day in 5,000 tests about 140 ranges.
