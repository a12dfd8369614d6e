# A night at full size

**Problem.** The office model's job is a formula, and the largest input that the scheduler had seen was 17,000 chunks.
60 TB is 2.7 million. [`sim --full-size`](../docs/office-model.md#a-night-at-full-size) now plays it, and the current figures are there.
All runs below are single ones, on a machine with two or three times as many busy threads as cores, so the leader's times are high.

## The simulator

- **Flows, and a cursor for each home.** The night has over 100 million pieces, so a `FetchPlanner` for each home was not tried. The cost is
  that choosing holders and overtaking slow reads go untested at this size.
- **Placement is copied from the coarse model,** by floor and presence. With random holders, 2% of the chunks would have none present, by
  arithmetic, and rebuilding those would swamp the night. The real store moves copies to PCs that stay.
- **The first way of finding fair shares was wrong, it seems.** Each resource spread what it had left over the flows that it held back. That passed its
  tests and 500 PCs. At 4,000, with 8,000 runs being stored, disks fell to 30% busy and uplinks to 42%, which looked like a collapse
  of the scheduler. With levels that change by a factor, uplinks were 76 to 89% busy over the same time. The counts below were made live in the same run, so
  the cause is not proven.
- **It is optimistic.** For the Evening on Desks it gave 111 s before any tuning, and now 109 s, against a real 150 s: 27% short, where the target is 25%.
  The maps end at 93 s against 108, so most of the error is in the reduces. Its costs come from that same run, so this is no blind prediction.

## What it found in the leader

Shares are of the whole simulator's profile, at 500 PCs and 7.5 TB, as each was found.

| Finding | Share | Change |
|---|---|---|
| Each review parsed every split of every attempt, to weigh it and to ask whether it had a backup | 51% | An attempt keeps its weight, and its first split tells of a backup |
| The survey of splits never rested, and took 250 ms at a time at full size | 22 to 32% | It goes in blocks of 16, in every tick, and after the first round at a sixth of the speed |
| The store inspected 60,000 objects a second, and a leaver's runs waited behind millions of chunks | 22% | A fifth as many during a shuffle, and runs first |
| Recruiting a depot looked up every object on 12 disks | 6% | It reads their kinds by row |
| A pass dealt 200 maps of 200 splits, in 420 ms | | 5,000 splits a pass |
| Peers were handed whatever the unfinished index had for them: 12,400 maps in the first 30 s | | They wait for a map's worth: 600 |

## What it found in the schedule

At 500 PCs, of which 286 were present, with a roofline of 256 s. A floor on a map's size is scaled to that input. The first five rows used the first way of sharing.

| Version | Seconds | Maps | Longest map, s |
|---|---|---|---|
| Only the leader's costs cut | 373 | 8,934 | 243 |
| Depots take turns; no map under 1/18,000 of the input | 436 | 4,846 | 73 |
| And one copy of a large run on its writer's switch | 377 | 4,929 | |
| And two attempts for each slot, not three (not kept) | 375 | 4,930 | |
| The same, with no floor on a map's size | 349 | 8,674 | |
| As landed, with no floor | 374 | 8,989 | 74 |
| **As landed: 1/13,000** | **392** | **3,929** | 80 |

- **The uplinks are as much a limit as the disks.** A run left a switch twice to be stored and once to be gathered. With a copy on its writer's switch it is
  still on two. Small runs keep three switches, since they gain more from lasting connections. A pair on the writer's switch
  isn't always open: in the unit test, half of the runs get one.
- **The floor on a map's size costs 5%, and more than halves the maps.** It was kept because every reader is told of every run, so the leader's
  bytes grow with the square of the office. It does nothing to an input under about 300 GB.
- Default reducers may now be 10,000, not 2,000, since 2,200 PCs can't share 2,000 ranges. This was not measured by itself.

## The second round

Each row is one full night, and includes those above it. Most rows hold several changes, which were not timed apart.

| Version | Last map, s | Commit, s | Maps | GB sent |
|---|---|---|---|---|
| As above | 453 | 672 | 47,495 | 2.75 |
| Large runs skip depots, and always have a copy on the writer's switch | about 420 | not played | 37,788 | |
| The trunk starts early; no tiny rebuilds; leftovers are topped up; a pooled sample; homes by bytes | 385 | 584 | 29,437 | 1.98 |
| Orphans first; a local map counts against its slot; one estimate for backups | 344 | 542 | 28,304 | 1.95 |

- **A wrong guess:** the small maps came from rebuilding, and not from the search for exports. A rebuild reads 32 chunks to spare the trunk a quarter of one.
  Each also left its splits pending in the other band on many PCs, which made maps of one split.
- **The trunk idled for a minute,** since all first maps were long and ended together. They now vary in size, and a map for the trunk is sized to be ready before it runs dry.
  With `--maps` that made things worse, as every slot took a long map of its own band, so asked sizes are kept.
- **Peers got six maps for two slots.** An attempt that seemed to fetch for 0.5 s stopped counting, and a large office's heartbeat is slower than that.
- **The model was wrong too:** a source that left cost a map all that it had fetched. It now fetches in batches. That is part of the last row's gain.
- **30 sampled keys can't size a range.** Hashed partitions differ only in their busy keys, so keys drawn once are pooled: the largest range went from 1.9 to 1.26.
- **The commit** took 1.7 s. Planning parity and releasing runs in later records left 0.44 to 0.57 s. A smaller first step of unpinning and cheaper lists left 0.32 to 0.55 s.
  The rest is the audit, joining 10,000 manifests, and taking holds.
- **20 jobs in 1 GB.** A job's 36 bytes a chunk are mostly its replicated winners, so a shared index would not do. Jobs now wait for one budget. With two snapshots the seat held
  1,019 MB, and 811 MB once snapshots shared large manifests instead of copying them.
- **The error on Desks** was 27% against a build that read its gathered pieces from disk, which the model doesn't. Against the build with that cured it is 3 to 19%.
- The rules for crowds became general ones, and were checked on the fault simulator's scenarios only. What each was worth on the Fleet was not measured.

## The third round

The load was 50 to 120 on 32 cores. Full nights took 8 to 13 minutes each, from a saved evening, so an exodus began at a given second
(45, 203 and 362) and not at an exact share of the calm time. The manual's exoduses in `same` ran just before `10ebe9b`, with its changes.

| Early exodus, full size; each row includes those above | Last map, s | Commit, s | Leader's cores | GB sent |
|---|---|---|---|---|
| `c6846df` | 345 | 620 | 0.71 | 2.83 |
| Three homes for the longest ranges; cheaper lookups and inventories; a shorter feed (`0321fac`) | 327 | 576 | 0.54 | 2.52 |
| With verified trims, and the changes to the tail below | The job stood still from about 200 s | | | |
| Trims are bounded (`10ebe9b`) | 265 | 491 | 0.69 | 2.55 |

The cores rose again, with the machine's load and a shorter job. At 18:00 the default night took 540 s before and 539 s after: the trunk and the busiest key set its time.

**A wrong guess:** that an exodus costs its time by taking homes. Most went to the maps' tail: 99% were done at 240 s, and the rest took 105 s.
A list of the running attempts every five seconds showed the causes. They were timed apart on 1,000 PCs with maps of the full size, one run each:

| Change | Last map, s | Maps |
|---|---|---|
| None | 280 | 7,646 |
| One large remote map at a time. An idle peer could take six, since a fetching attempt holds no slot, and they shared its port | 252 | 7,784 |
| And the least size of a map falls to a sixteenth of what is pending | 252 | 8,152 |
| And the model fetches a few rebuilds at a time, as a real peer keeps those that have arrived | 250 | 8,154 |
| **To a hundredth** | **236** | 8,430 |
| To a three-hundredth, with larger usual maps | 279 | 8,896 |

- The product has a two-hundredth, which keeps the full office under 30,000 maps. At 18:00 these changes gain nothing (400 s against 398).
- In the last row, one map of 1.1 GB that its floor lacked was fetching for 90 s. Such a map gets recipes, and would rebuild from 8 GB of parity. Maps of over 600 MB no longer do. That was not timed by itself.
- **Three homes.** An exodus takes a PC within the 260 s of gathering and reducing the busiest key with a chance of 14%. With ten such keys, two homes are both lost on about 18% of such nights,
  and three on 3%, for 1% more gathering. That is arithmetic; no test has a range so large.
- **Verified trims swamped the leader.** Each disk's time was budgeted, but not the leader's: 3,300 disks allowed about 4,400 trims a second, of seven messages each. 133,000 trims were pending,
  and three of five nights stopped. Slices of 1,000 PCs showed nothing. Now 400 may be under way, and 16 during a large job.
- **The survey** of splits took 130 ms of each 100 ms tick at a job's start, and half of the leader with 19 jobs of lower priority. The cost was cache misses in finding an object's row and a peer's floor.
  The row index now tries the last row and the next one first. Yielding jobs share a sixteenth of the budget.
- **Inventories** were a quarter of the leader's time in one 20 s profile, since a run that is stored but not yet logged makes the digests differ. The wait before asking now grows with the inventory.
- **The feed** named each run's first split, only so that pieces came in the maps' order. The merge breaks every tie by itself, so that went. At 18:00 the leader sent 2.01 GB before, and 1.82 after.

### The commit misses 200 ms

It takes 0.39 to 0.65 s here. By stack samples: packing 10,000 manifests and taking holds 38%, the audit 22%, joining the manifests 15%, listing the runs to release 14%, and checking copies 6%.
With a quarter of the chunks and as many ranges it still takes 0.3 s, so about half is cold code that runs once for each range. At a guessed 1 µs for each of its 145,000 chunks and 10 ns for each of 5.4 million splits, one action can't be under about 0.2 s.

Two designs have been tried: moving parity and releases to later records (1.7 s to 0.44), and cheaper lookups (no gain beyond the noise). What is left is to pack each file as its last range wins,
and to audit the maps as they complete. That would move the last check away from the commit, to spare one pause a night, so it was not built.

## Open

- Before the exodus, the commit comes 219 s after the last map, and the busiest key needs 186. Its homes are probably behind with gathering, since the uplinks are full.
- A run that loses all three holders late holds a new home up for 75 s or more: the grace, and then the whole map again on a PC that must fetch its input.
- The feed is two thirds of what the leader sends, and grows with the square of the office.
- The simulated seat has no limit on its memory, so `--other-jobs` runs all its jobs at once.
- A range can't be split once the maps have begun.
- Snapshots, and a submit or put of a million files, are each still one action.
- `lab/crowd` stays, since it loads real seats with Raft and TLS, and the Night has neither. The office's formula stays, since 100 full nights would take 12 hours.
  The fault seeds and the Night share `Node`, but still model its disk and tasks apart.

## In detail

`--full-size` runs the product's coordinator and the peers' deciding code in virtual time, after three days of the coarse model, which a large office plays on a sample of its PCs.
Bytes are flows that share cores, disks and links, at the costs measured on [Desks](earlier-results.md#desks). Each of the ten busiest keys has 0.1% of the rows.
The PCs keep tags, and two in three of those that leave fall silent. In a `--trace`, `sleep`, `cut` and `wipe` are silent. The clock is the client's.
Every 30 s a line says what the attempts wait for, and how busy the links and the leader are. It leaves out:

- seeks, Raft, TLS, snapshots and changes of leader;
- in the shuffle, each reader's choice of holder, and the holders' cost when a range is gathered twice;
- giving up on a peer for being slow.

At commit 4a7fd73 the night had 2.7 million chunks. The leader's times are CPU time on an overloaded machine, and vary by a third between runs of one seed.
At commit f261b55, a seat of 1 GB admitted 20 jobs over the whole history and ran one at a time, and a snapshot stopped it for 0.45 to 0.74 s.
