# The scheduler's rules, with their numbers

[The manual](../docs/scheduling.md) gives what a user sees. These are the finer rules as of `c6846df`, and why each is there.
[A night at full size](full-size-night.md) has the later changes.

## Defaults

| | Without the option |
|---|---|
| `--maps` | Six for each slot, of at least 64 MB, but no more than a task's memory holds of output or it maps in 45 s. A peer's first maps and the job's last are smaller, so that copying starts soon and every slot has work to the end, but none is made smaller than 1/11,000 of the input for that, except at the very start. A small input is sliced, down to 4 MB a map |
| `--reducers` | One for [scripts](../docs/streaming.md#mappers-and-reducers) and jobs with `finishReduce`. Otherwise, and under `auto`, one for each 16 MB of input, up to three for each slot (eight if each gets 500 MB) and 10,000 in all. Past 128, no more than one for each 64 kB of a map's input |

## When peers leave

| Event | What happens |
|---|---|
| A peer's connection closes, or it gives notice | Its attempts go back to the backlog at once. This never counts as a failure |
| Others find a peer [hung or slow](../docs/store.md#one-ill-pc) | It gets no new work, and its attempts get backups |
| A working peer is silent for 0.75 s | It gets no new work, its attempts get backups, and with five or more peers present the others stop waiting for its transfers |
| It is silent for 1.75 s (an idle peer: 2.5 s) | It counts as away. If live peers have lately been late, the leader waits six times as long as the latest was, up to 6 s. [A large office](seat-rules.md#in-a-large-office) waits longer for both |
| A home is away | Its ranges go to other peers after as long as gathering them again would take, or at once if the maps would end before that |
| It returns | Attempts and gathered ranges that are still of use are adopted. The rest are dropped |
| A holder is slow to give a piece | The reader asks another holder too, once the read has stood still for 1.5 s and a reduce waits for it |
| The leader changes | Peers keep working, and keep their results until a leader has logged them |
| An attempt is much slower than the job's others | An idle slot runs a backup. The first to finish wins |
| A peer can't fetch input that others can | The task is retried on another peer. This never counts as a failure |
| An attempt's transfer stands still for 10 s, and for longer than the attempt had run before it | An idle slot runs a backup |
| All of a job's attempts are on one peer, no such task has finished, and one is not half done after 30 s | An idle slot runs a backup, in case the peer is slow |
| No holder of a chunk is present | It is rebuilt from parity. If that can't be done the job waits, and `job status` names the files and the absent peers |

A finished map runs again only if an unfinished reduce needs its output, and no copy has been in reach
for the **grace period**: as long as the map took, and at least 1 s. While a holder may yet return, the period
lasts up to two minutes if the job has other maps to run meanwhile; or, for a map that isn't declared pure, if a holder fell silent and the reduces
that a second run could void have cost as much. A leader that is new, or was itself paused, counts the period afresh, and re-runs nothing for 2 s. A map output's last present copy is
copied again at once, so before a rerun the leader waits until every reported copy is in the log.

If the second run's output differs, as a random map's may, the reduces that read the first run again
too. `--report` counts both.

## In a large office

| From | What changes | Why |
|---|---|---|
| 33 peers on a floor | The two extra copies of a map's output go to a pair of **depots** on its floor, and so do rescued copies. There is a pair for every 10 peers, from 16 to 64 pairs. A pair makes way for another after 1 GB, and peers take turns. A run of over 60 MB needs no depots: one copy goes to its writer's switch, which spares the uplink, and one to another | A reducer connects to one depot of each pair, and not to every PC |
| 64 peers | The leader's machine runs no tasks, if it has no more than one peer in 64 | Leading takes most of a core |
| Any size | News of runs waits for 2 ms and 4 MB for each reader, and for less towards the end | All readers share one answer, and fetch in larger batches |

## Backups and large ranges

Each attempt has one estimate: the time that it has left, less what a fresh attempt would need. Those that gain most share one budget
of backups, which is a fortieth of the tasks and 24 at least. A map that runs again qualifies at once. So do the last tasks' transfers,
if one peer in 12 has lately left. For 0.4 s, reruns and backups wait for a free slot on a peer whose worker is warm.

Homes get ranges by bytes. A range of over twice the mean size and over 1.5 GB has two homes, and both reduce it.

## Floors

The link between floors, the **trunk**, is usually what limits a large job. A byte of the shuffle crosses it once at most,
when its run is stored. Gathering and repair of runs stay on the band's floor.

**Shares.** Each floor with three or more working peers may get a band. Its size is the one with which the floors' slots, their
free disk and the trunk would finish soonest, given the share of the input that each floor has in reach. A band moves to the largest floor
if its own falls below a quarter of that one's slots, for as long as the job had run by then and two minutes at most.

**Which map is next.** A peer takes the first of these that it can:

| Split | Mapped for | When |
|---|---|---|
| One that another band's floor lacks | Its own band and that one | The trunk has less than about two maps' time of work waiting |
| One that no present peer holds, rebuilt from parity | All bands | The same |
| Any that it holds | All bands | The trunk would still finish before the slots do, even if cold workers speed up |
| Any that it holds | Its own band | The map is pure |
| Any that it holds | All bands | The map isn't pure, and the trunk has room |
| The same kinds, from a peer on its floor | As above | It holds nothing more |
| One that only another floor holds | All bands | The input is small, or its maps are slow beside the trunk |
| One that its floor lacks, rebuilt there from parity | Its own band | It would otherwise wait for the trunk, or for the other floor's slow maps; and so small a map is still 1/11,000 of the input |

**Pure maps.** A job declares with [`PureMap`](../docs/java-jobs.md) or `stream --pure-map` that what a record gives depends on nothing but
the record, its file's name, the shipped files and the parameters. Such a split may be mapped on both floors, and each keeps only its own keys.
Both maps hash all that the split emits, and the second wins only if the hashes agree. If they don't, both results are thrown out. A PC that is a party to the first three such differences gets no more of the job, and its work is done again. If a difference arises between other PCs too, or 16 times, the job maps each split once for all bands. So a wrong declaration costs time, and not the answer.

**Pacing.** The leader tells each floor's peers how fast each may send to other floors, so that together they use 92% of the trunk.
That covers all bulk data between peers, and leaves room for heartbeats. The trunk's speed is the lowest `trunk_bits_per_second` that a peer states.
When round trips across it show a queue, the leader lowers that to what was delivered, says so in its log, and raises it again while
senders want more. Stating the speed saves a first job from finding it out. A leader never paces below 60% of the best rate that it has seen.

A large output gets its first three copies on its writers' floors. Its copy on another follows the commit.

## In detail

### When peers leave

| Event | What happens |
|---|---|
| A peer gives notice, or its connection closes | Its tasks run elsewhere at once |
| A working peer is silent for 0.75 s, or [hung or slow](../docs/store.md#one-ill-pc) | It gets no new work, and its attempts get backups |
| It is silent for 1.75 s (2.5 s if idle) | It counts as away. The leader waits longer if others have been late, and [in a large office](seat-rules.md#in-a-large-office) |
| A home is away | Its ranges wait as long as gathering them again would take, if the maps will last that long |
| It returns | Attempts and gathered ranges that are still useful are kept |
| The leader changes | Peers keep working, and keep their results until they are logged |
| No holder of a chunk is present | It is rebuilt from parity. Failing that, the job waits, and `job status` names the files and peers |
| A run is down to one present copy | It is copied again |
| A needed run is out of reach | Its map runs again, after as long as it first took. The wait is up to two minutes while other maps are running, or to spare the reduces of a map that isn't pure |

If the second run's output differs, the reduces that read the first run again too. `--report` counts both.

**Backups** (speculative execution) go to the attempts that a fresh start would gain most on: a fortieth of the tasks at a time, and 24 at least.
The first to finish wins. A range of over twice the mean size and over 1.5 GB has two homes, or three from 4.5 GB, and all reduce it.

### Floors

- **Bands** are sized so that the floors' slots, their disks and the trunk finish soonest. A band moves if its floor empties.
  Where the trunk is known to outrun the disks, one band serves all floors.
- **Input that only one floor holds** is mapped first, to keep the trunk busy. Other output crosses only while the trunk has time to spare.
- **A pure map** may run on both floors, each keeping its own keys. A job declares with [`PureMap`](../docs/java-jobs.md) or `stream --pure-map` that a record's output depends only on
  the record, its file's name, the shipped files and the parameters. The two maps' hashes must agree. If they keep differing, the job avoids the PC at fault
  or maps each split once, so a wrong declaration costs only time.

### One map attempt, class by class

1. `Scheduler` gives a free slot to a job. Its `MapPlanner` picks splits, if it can some that the peer
   holds, and the [bands](../docs/scheduling.md#floors) to map them for. `JobExecution` orders the attempt.
2. On the peer, `AttemptRun` makes the input local and waits for a slot from the `TaskSlots`.
3. `Workers` hands the files to a child JVM. There `Isolator` gives the task [its own state](../docs/workers.md#isolation), and `MapRun` feeds the records to the job.
   `ShuffleWriter` sorts what it emits, and writes a run for each band, with a section for each reduce: a
   partition, or a [key range](../docs/formats/shuffle.md#key-ranges) of one.
4. The slot is free again. The peer stores three copies of each run on its band's floor, and reports.
5. The leader logs the result, and `Winners` decides whether it counts. Peers that are `Gathering` hear
   of it from the band's `MapOutputFeed`, and fetch their sections as their `FetchPlanner` decides.

[Scheduling](../docs/scheduling.md) goes on to the reduces and the commit.

## Finer rules and figures

[The manual](../docs/scheduling.md) has the common case. Figures that name no release may be from one before 0.4.0.

[The glossary](../docs/architecture.md#glossary) has the terms.

### From submit to commit

1. **Submit** freezes the input and reserves the output's name.
2. **Layout.** The leader cuts the keys into [**ranges**](../docs/java-jobs.md#key-ranges), one for each reduce, from a sample if need be.
   Each floor gets a **band** of ranges.
3. **Maps** run where their input is. Each writes a sorted **run** for each of its bands, and wins once
   the band's floor has three copies.
4. **Shuffle.** Each range has a **home**, a peer that fetches its piece of each run as maps win. This takes no slot. The leader tells homes where the runs are, and where that is much to send, [neighbours pass it on](relayed-editions.md).
5. **Reduces** start when their band's maps cover the input. The segments of a [busy key](../docs/java-jobs.md#busy-keys) go first. Their summaries are kept in the log, so any PC can merge them.
6. **Commit** checks that the maps cover the input exactly once, that the reduces read the records that the maps wrote (by count and hash),
   and that the output has three copies, of which one must answer. The task of a part with no such holder runs again. Once [three PCs have each tag](../docs/coordinator.md#when-a-client-is-told), the folder appears in one step.

### Defaults

| | Without the option | Limit |
|---|---|---|
| `--maps` | About six for each slot, of 64 MB or more (4 MB for a small input). A map's output fits its memory, and it takes about 45 s, or one split's time. The first and last maps are smaller, and first maps that prove slow are split up after 15 s | 1,000,000 |
| `--reducers` | One for [scripts](../docs/streaming.md#mappers-and-reducers) and jobs with `finishReduce`. Otherwise, and under `auto`, one for each 16 MB of input, up to three for each slot, or eight for a large input | 10,000 |

### Sharing

A free slot goes to the job with the highest `--priority`, and among equals to the one with the fewest attempts running.
A job with less than its share takes slots and [memory](../docs/owners.md#allowances) from others' youngest attempts, so a small job starts within seconds. A slot has [some seconds of maps leased](leases.md), and a small job goes ahead of those. In a full office it runs on the PCs that hold its input, and keeps off those that pass on a large job's map outputs. While one job can fill the office, those of lower priority share a sixteenth of the slots.

1,000 jobs may run or wait at once. Large ones start by priority and age as the seats' memory allows, and the others say that they wait.

### Peers that share a machine

Where peers have more slots than the cores that they share, only enough of them to fill those cores are **on duty**, with one on each floor at least. They run the tasks and gather, and read the others' input straight from their files where they may.
The others store and serve as usual, and start no worker. One of them steps in when a peer on duty leaves, falls silent or can't run a job, and while its tasks mostly sleep or wait.
Defaults and shares count only the slots on duty.

On Linux, peers share cores if they have the same CPU affinity, or are under one control group's quota, and have the same `host` or `machine` setting. So give containers of one machine the same `machine`.
A peer reads its affinity and quotas when it starts.

### When peers leave

Departures and pre-emption never count as failures.

| Event | What happens |
|---|---|
| A peer leaves | Its tasks run elsewhere at once |
| A peer is silent, [hung or slow](../docs/store.md#one-ill-pc) | After 0.75 s its attempts get backups. After about 2 s of silence it counts as away, or later [in a large office](seat-rules.md#in-a-large-office) |
| PCs answer the leader but pass no data | After a minute their tasks get backups on another floor, and runs that only they hold are made again, once other PCs have failed to copy those too. If the readers disagree about those, or seem ill themselves, that takes ten minutes. If a whole floor is like that, the job does without it for ten minutes at a time |
| It returns, or the leader changes | Work that is still useful is kept |
| No holder of a chunk is present | It is rebuilt from parity. Failing that, the job waits, and `job status` names the files and peers |

An idle peer takes a waiting range from a home that is slow or has many. Late attempts get **backups** (speculative execution), and the first to finish wins. Among 32 peers or more, a late map of over 1.5 GB is divided among its splits' holders instead. What the others stored, and any work that is done again, is deleted while the job runs:
at once if the disks are full, and otherwise within about two minutes.

#### Lost output

Only holders that answer count for a running job's runs and parts. A last copy is copied at once. A part is copied while two remain, and so is a run while more than one PC in 50 has gone within 10 s (or ten PCs, and one in 400), all within [repair's share](../docs/store.md#repair) of the links.
In a storm, when ten PCs and one in 50 have gone within 10 s, these copies may take half of each link, and only one slot in five rebuilds from parity.

A finished map never runs again while any copy of its run can be fetched. If none can and a reduce needs it, the job waits as long as the map took, or a second, and then runs it again.
A holder that answers meanwhile is used instead. If the new output differs, the reduces that read the old one run again too. A lost part is made again in the same way.
While other maps are still pending, waiting costs nothing, and lasts up to two minutes.

| Option | Use it when |
|---|---|
| `--holder-wait 2m` | Running a map again costs more than time. The job then waits so long for holders that fell silent, though not for those that gave notice or crashed |
| `--live-copies 4` | Many PCs often go in the same second. Each output then gets a fourth copy straight away, which costs half as much traffic again |
| `--live-copies 2` | Cores or disks are too scarce for anything but last copies. A large output may then not commit until an exodus is over |

### When tasks fail

| Cause | The job fails after |
|---|---|
| Malformed input | A failure on each of two PCs |
| The code throws, exits badly, hangs or runs out of memory | 4 failures of one task |
| The PC can't run it: no interpreter, a full disk | 20 failures of one task |
| An accident, such as a damaged spill or [a failed check](../docs/bad-memory.md) | 50 failures of one task |

One peer makes up half of each count at most, unless it is the only one with slots and memory for the job. A failed task is retried first, and elsewhere. If another job occupies the only other PC, the retry waits for it 1.2 s, and three times as long after each further failure.
A job avoids a peer for a minute after it fails three tasks in a row, or can't run one.

Two kinds of failure don't count: finding a damaged copy, and that of a PC which can't run the job's maps, or its reduces, while another that is present has run one, is running one, or has yet to try. Up to 100 PCs try. A PC that has run the same kind of task, or was running one, is awaited for two minutes.

### Floors

The link between floors, the **trunk**, usually limits a large job. A byte of the shuffle crosses it once at most.

- **Bands** are sized so that the floors' slots, their disks and the trunk finish soonest. A band moves if its floor empties.
  With a wide trunk, or over eight floors, one band usually serves them all.
- **With several sites,** each gets a band, sized by its own link, and all its floors reduce. What is said here of floors then holds for sites.
  A site with under a quarter of the largest one's PCs doesn't bring that about.
- **A [pure map](../docs/java-jobs.md#pure-maps)** may run on both floors, each keeping its own keys. It does when the trunk is full, or when mapping is quicker than storing. If the two disagree, the job maps each split once, so a wrong declaration costs only time.
- **Pacing** holds bulk data to 92% of the trunk. Its speed is [what is stated](../docs/places.md#links), or less if the leader
  sees a queue. Stating it saves the first job from finding it out.
- **Each part** gets a copy on another floor as it is written. If the output would take the trunk over 10 s, that follows the commit.

### In a large office

On a floor of over 32 peers, small runs are copied to a few **depots**, so that a home needn't connect to every PC. Writers leave a depot that falls behind. From 64 peers on, the leader's machine runs no tasks. If it has several peers, gathering, repair and rebuilds read from other holders where they can.

The journal has [the finer rules](scheduling-rules.md) and [the measurements](bands.md).
