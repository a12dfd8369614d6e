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
| It is silent for 1.75 s (an idle peer: 2.5 s) | It counts as away. If live peers have lately been late, the leader waits six times as long as the latest was, up to 6 s. [A large office](../docs/coordinator.md#in-a-large-office) waits longer for both |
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
| It is silent for 1.75 s (2.5 s if idle) | It counts as away. The leader waits longer if others have been late, and [in a large office](../docs/coordinator.md#in-a-large-office) |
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
