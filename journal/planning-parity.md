# The leader plans parity

Applying a commit used to plan its groups, from constants in the code. So no width or count could be tuned without changing what a log meant.

A commit now only queues its chunks, in replicated state. The leader logs a `ParityPlan` with each group's chunks, parity, wanted copies and fewest copies, and repair reads those.

| Option | Verdict |
|---|---|
| The plan inside the commit | A large commit would be megabytes, and regrouping needs a record anyway |
| Each plan behind the barrier | It would hold up the log once for each put. Only regrouping does that, since it gives parity up |
| **A plain record, with no effect if a chunk has gone** | Chosen. The leader then plans again |
| The leader numbers the parity | It would need the barrier, to know the next lease |

Median processor time for a put of 8,192 chunks among 4,000 PCs, over 115 puts, in one run of each:

| | Before | After |
|---|---|---|
| Every seat, the commit | 29.3 ms | 5.6 ms |
| Every seat, the plan | | 10.2 ms |
| The leader alone, planning | | 11.0 ms |

It costs one more record for each commit of several chunks, of 8.6 bytes a chunk.
