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

## Failed, and open

- **A job of lower priority slows the main one,** from 77 s to 110 at 192 PCs. It takes slots while the main job waits for its copies, and then
  shares the disks. Counting the main job's attempts against its limit sped the maps up, but gave 123 s: its long maps then held the slots that the reduces needed.
  It probably takes pre-emption.
- **Thousands of small maps appear halfway through the full size.** The likely cause is the search for a neighbour's exports, which sees 20,000 splits
  at a time and hands out the few that it finds.
- **The trunk sets the end of the maps.** It is over 85% busy from 270 s to 390 s, while the disks fall from 46% to 19%. It is only 40% busy
  in the first minute, since the first maps are large. That is the next thing to try.
- **Whole partitions can hold two busy keys,** which is the largest range's 1.9. Sampled ranges gave 1.5 at 500 PCs.
- **The commit is one action,** the longest at 500 PCs and presumably at full size. Half of it is publishing the output and planning its parity. Spreading that out needs a new kind of record.
- **A switch with few PCs attracts copies,** as being on another switch ranks above load. This is from reading the rules, and was not measured.
- A job still costs a seat about 36 bytes for each chunk, so 20 jobs over the whole history don't fit in 1 GB.
