# Running a query's stages from the log

**Problem.** A query is several jobs. It must see its tables at one moment, outlive its client and any leader, publish in one step and leave nothing behind.
And 50,000 small ones a day must not crowd out the night's job.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who starts stages | The leader, from the logged plan and sizes | The client: closing a laptop would stop the query |
| What the log holds | Each stage's program, as the leader cut it | Only the sizes, with every seat cutting: a client's odd plan could then throw on all seats at once |
| A stage's identity | A job with a negative number and no history | One number for all stages, which peers cache by, and which allows one at a time. Ordinary numbers: TPC-H alone would make 87 of the 500 jobs that are remembered |
| An intermediate | A nameless file, frozen like any job's input | A hidden folder, which brings tags, parity, the trash, owners and a name to clean up |
| A broadcast | A shipped file, which a peer fetches once for a job | Splits in every task |
| A printed answer | An intermediate, kept until it is read, or for an hour | Rows in the task's report, which would put them in the log. An output folder, as above |
| A lost intermediate | Redo its stage, and all that started after its commit | Failing: an exodus of 30% takes all three copies of one chunk in 40. Redoing only the lost task would be cheaper, but needs every stage's runs kept |
| Rows that don't fit | Six bits of the hash with each row, and passes over the pieces | Blocks for each bucket, which makes them 16 times smaller |
| An output | CSV with its schema | Blocks, which no script could read |
| `--after` | The client waits, and then plans | Planning in a task, which lets the client leave. [It was built later](late-plans.md), for `--detach` |

A stage that runs again may break ties otherwise. With committed readers left standing, the simulator's query gave a wrong answer in five seeds of five.

## Small queries

| Cost | Cure |
|---|---|
| Every job's end was told to every peer: 40,000 orders a second for five queries on 4,000 PCs | Only to those that had a part, or have joined since |
| Twenty small queries in the simulator started workers on 54 PCs of 100. A first query took 3 s, and later ones 0.3 | PCs that have just run one for that user go first: under 15 |
| They would push out jobs' histories, the record of changes and the quarantine's memory | Their histories are counted apart, and they are left out of the other two |
| A `GROUP BY` with `ORDER BY` on 25 MB took two stages and four tasks, for 0.28 CPU s in all processes | One task, for 0.15 |
| The command took 1.85 CPU s | 1.15, with a query in the start-up cache's rehearsal and a lazier compiler, changed together |

Those times are from three peers on a machine with three to seven times as much work as cores.

## What went wrong

- My first query on a real cluster stopped every seat: applying its submit reserved an empty output name.
- One shared placeholder file made seats differ in 80 seeds' first run, since a file counts its readers. Scripted tests had all passed.
- The sample for hot keys took every twelfth row. In a test whose hot key skipped every fourth row, it saw none of it. It now steps by a hash.

## Checked once

All 99 TPC-DS queries on three peers, from Parquet, were equal to DuckDB's. So were 110 TPC-H queries at scale 1 on 12 peers, for 44 of which five peers left together every 22 s.
A query of 31 stages was right though every object on every disk was deleted four times: it redid ten stages.

Counted again at ca901d6e, through `deskfarm sql`, comparing rows but not their order:

| Queries | Cluster | Equal |
|---|---|---|
| TPC-H at scale 0.5, from Parquet | 10 peers, calm; then with 4 gone and 1 asleep within 40 s | 22 and 22 |
| The risk query on 200 MB of CSV | The same; six times in that storm | 1 and 6 |
| TPC-DS at scale 0.2, from Parquet | 3 peers, calm | 99, in 103 statements, of which 13 give no rows |

## What is left

- All intermediates are kept until the query ends, so a long chain needs room for them all.
- Each stage still makes the scheduler look at every peer a few times.
