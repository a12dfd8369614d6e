# Deciding in turn

The leader decides much from the state: a pattern's matches, a job's input, whether a token joins, whether a seat can be spared, whether a put fits.
It used to do so while other records were still ahead in the log, and each kind of record checked again only some of what had been read.
Testers found six such gaps, and two more while this was being built.

## The choice

| Option | Outcome |
|---|---|
| Check more when a record is applied | Each new rule is part of the log's format, and there is always one more thing that was read. Kept for the frequent records: a task's result, and the making of a parent folder |
| One counter of changes to the tree | Not built: steady puts would starve every removal and submit |
| Choose a waiting job's input inside the commit | Not built: the rules for patterns and hidden names could never change again |
| A barrier | Built. No record changes |

`Barrier` runs a decision once everything ahead has been applied, and puts its records next. Other records wait for one decision, never for the whole queue,
so a burst of submits delays a task's result by one commit. A decision that asks for another gets it next, with nothing between. That is how a due job starts
ahead of a client's change, how failed jobs give way to a submit, and how a large record's pieces stay together.

Within a decision, nothing may go through `JobRecordBatcher.append`, which would take the waiting results along, ahead of the decision and of older results.

## What it costs

Each decision waits for a commit: submits, retries, changes of priority, revocations, removals by pattern, names that aren't ASCII, and changes that weigh over 50 kB.
Small puts and plain moves stay side by side, unless a job is waiting under `--after`. The time was not measured.

Later, ten submits at once took 3.6 s to begin beside a large job. The commits were not the cause. Each decision also waited twice behind the loop's backlog of reports: to be taken, and to be proposed.
Both now go first, as Raft's messages do, and ten began within 0.6 s of each other under 4,000 stand-ins. That run also had the optimising compiler, and so less of a backlog.
Deciding several at once was not built, since each submit may depend on the last one's token, output or memory. Nor do clients' requests go first: a few busy clients would starve the reports.

## The check

The simulator's model of jobs used to excuse any answer that had been right at some moment since the request. It now wants the one for the record's own place,
and fails a change that passes a due job. 150 plain seeds and 30 of each other range were run with it. It found no stale decision, and one mistake in
[the kept counters](bugs/kept_counters_kill_every_seat.md). The simulated clients use no patterns, tokens or revocations, so `NamesTest`, `JobsTest` and `RevocationsTest` script those.
