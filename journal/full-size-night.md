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

## Open

- **An early exodus can cost 1.73 times calm.** One range was left from about 500 s to 799. It seems to have lost both of its homes: its attempts were fetching until about 620 s while lost maps ran again, and then took 180 s. An earlier run took 1.17. A third home was not tried.
- A range can't be split once the maps have begun.
- Snapshots, and a submit or put of a million files, are each still one action.
- `lab/crowd` stays, since it loads real seats with Raft and TLS, and the Night has neither. The office's formula stays, since 100 full nights would take 12 hours.
  The fault seeds and the Night share `Node`, but still model its disk and tasks apart.
