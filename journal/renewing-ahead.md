# Renewing ahead of a slow leader

## The problem

On 1,000 real peers a storm made 10 to 12% of the finished maps run again, where 0.5.0 had 1.3% and the target is 3. [The last traces](a-real-storm.md) ended with a plan: renew a whole depot by one order.
We read the third of them again first, and put numbers to that plan.

| In the exodus of storm 2, from 15 to 20 s | |
|---|---|
| Copies that went with their peers | 7% of 24,000 in a second, or about 4 GB/s |
| Copies made | 310 a second, or 0.8 GB/s |
| A copy's time at its depot, median | 0.4 s |
| Copies that the leader took to be under way | 900, so each held its place for 3 s |
| Repair's part of the leader's thread, by a profile of the first trace | 13% |

So a copy spent four fifths of its time in the leader's queue: as an order, as a report, and as a record. The leader gave each depot a window of a few copies, and throughput was that window over the leader's delay.
Making repair cheaper would have gained little, since other work filled the thread. By arithmetic, no renewal at all would have lost 9% of the runs in that exodus, so ours was achieving almost nothing.

**What bounds losses.** A run is lost when its last holder goes before the rescue ends. So losses go with how many runs fall to one copy, times how long a rescue takes. Both are long if a departure's runs have few sources or few targets.

## Options

| Option | Verdict |
|---|---|
| One order has a new depot fetch all that its partner holds | Not built. 480 MB through one port and one thread take 5 s or more, in which a third of the partners go. It is cheap for the leader, but that wasn't the limit |
| One order for each shelf of runs | Not built, for the same reason: it saves a tenth of the leader, and none of its delay |
| Holders heal without the leader | [It stalled real peers](healing-shelves.md) |
| **Order every copy at once, and let the depots rank them** | Chosen |

## What was built

- **No window.** `RunRenewer` orders a copy as soon as it is due, from the holder with least to send, to the shorter of two depots' queues. A departure orders its last copies without waiting for a tick. A depot may have 200 MB on order, and twice that for last copies.
- **The depot ranks and paces.** `RenewalQueue` runs eight copies at once within repair's share of the port, and eight more last copies at full speed. If a queued run loses another holder, the leader repeats the order with its new rank and sources.
- **The queue outlasts the leader.** A successor rescues last copies among depots whose disks it has yet to check. In the real trace that check had stopped all copying for 4 s.
- **Depots are declustered while peers go fast.** With fixed pairs, a depot that goes leaves up to 200 MB of last copies on its partner. Each writer now pairs the depots in its own way, so they lie on a dozen.
- **A leased map whose input is down to one holder begins next** (`ScarceMaps`). Splits had long been dealt scarcest first, but leases then put them behind up to 10 s of other maps.
- **A racer whose holder goes carries on from the block's next holder.** It had dropped out, and the fifth to do so made the reader ask the leader again.
- **Small runs get a fourth copy** once a PC goes in each second, and one in 200. [That was decided twice](#the-fourth-copy).

Large runs and parts keep to the leader's budgets, since they need its knowledge of the uplinks.

## In the model

The Fleet in the full-size simulator, through storms 1 to 18 with a span of 23 s. In the last nine the leader is also killed at 16 s. All ran side by side on 32 quiet cores, at 9598ac5a before its rebase. Depots there had four turns, and were declustered from the start or never.
One storm moves by 4 s with any change, and by 10 if it loses another leader, so the mean is good to about 1.3 s.

| | Seconds: mean, worst | Maps run again: mean, worst | Storms over 3% | Seconds that first maps spent rebuilding |
|---|---|---|---|---|
| Before | 57.4, 79 | 374, 1,043 | 10 | 308 |
| Ordering ahead | 55.9, 68 | 204, 665 | 6 | 352 |
| **And scarce maps first** | 53.9, 69 | 223, 949 | 6 | 255 |
| That, with two turns at a depot | 56.6, 79 | 300, 867 | 8 | 252 |
| with eight | 55.3, 71 | 212, 941 | 5 | 293 |
| with no reserve of rebuilds for first maps, and no reruns queued on slots | 54.9, 70 | 219, 1,011 | 6 | 268 |
| with no fourth copy for runs whose input has no holder | 54.2, 71 | 220, 927 | 6 | 262 |
| with declustered depots | 55.0, 66 | 173, 480 | 4 | 269 |
| **with declustered depots and no fourth copy** | **53.0, 66** | **169, 519** | **4** | 257 |

The storms that are still over 3% all lose their leader, most of them during the exodus.

## On real peers

Storm 2 ran once for each build, on the same 1,000 peers, whose calm job took 23 to 30 s. Each build also had others' changes to leases, homes and successors, so no figure can be laid to one change.
A storm's span follows the calm time, so its leaders fall differently in each.

| Build | Changes of leader | Seconds | Maps done at | Maps run again | Repair, GB |
|---|---|---|---|---|---|
| The three before this design, on quicker machines | 2, 2, 1 | 85, 80, 86 | 41, 39, 49 | 850, 1,106, 960 | 88, 83, 81 |
| A. Four turns, no fourth copy | 1, in the exodus | 83.6 | 48 | **897** | 94 |
| B. Always declustered, no rules for reruns, wide windows for races | 0 | 55.5 | 28 | 184 | 69 |
| C. Eight turns, a fourth copy where input has no holder, no second homes | 0 | **46.9** | 29 | 88 | 67 |
| D. Eight turns, a fourth copy of all, other options for the leader's compiler | 2, one by a kill | 77.5 | 49 | 122 | 128 |

**Under a living leader renewal now keeps up.** Through the exodus it made 500 to 840 copies a second with four turns, and 970 to 1,200 with eight, where it had made 310 to 440.
When the leader of A fell, with 27% of the peers gone, 32 runs were out of reach. At that point of the earlier trace over 100 were, and B had 1 and C 3.
The model had found eight turns no better than four. Real copies wait for busy threads and syncs, which it lacks.

**A successor does not.** In A the first tick came 4.3 s after the election, and the next two took 3.6 and 2.5 s. The depots had emptied their queues by then, and 1,100 more runs went out of reach.
Its loop ran for 12 to 30% of each second and was queued for a core for most of the rest, while the fleet was 30% idle. Its machine had two cores for its own compilers and handshakes, and for nine other peers, one of them a depot.

| Option | Verdict |
|---|---|
| No renewals to the leader's machine, and readers told of other holders first | Built, and in D. It can't help before the first tick |
| Raise the priority of the leader's threads | Not built. It needs a right that an installed peer lacks, and that its tasks would inherit. And Linux shares a machine among sessions first, so a thread's priority counts only within its peer |
| Standing orders, which a depot carries out when it loses its leader | Not built. They would use those idle cores, and cost nothing while the leader lives. This is what to try next |

### The fourth copy

The first rule gave one only to runs whose input had no holder, and looked through all winners again and again for them. It showed no gain in the model, and went.
A fourth copy of all small runs was then played in 36 storms, half of them with the leader killed.

| | Seconds: mean, worst | Maps run again: mean, worst | Storms over 3% |
|---|---|---|---|
| Three copies | 56.4, 77 | 228, 750 | 14 |
| Four | 63.4, 83 | 112, 409 | 5 |
| Three, with no rules for reruns | 56.9, 86 | 230, 773 | 15 |

On that we removed it. Run D came in minutes later, and we put it back: with two leaders lost it took no longer than A, and a seventh as many maps ran again.
The model's successor is far quicker than the real one, and its reruns cheaper. **This rests on one real run against one,** and D's trace was not read. A storm that keeps its leader probably pays 7 s for it; `--live-copies 3` turns it off.

### The rules for reruns

The reserve of rebuilds for first maps went. With scarce maps first, at most two of those were under way at any moment of B and C, where storm 2 had had 15.
Queuing up to four reruns on a slot stays, though the model shows no gain. Under the successor of A it kept 390 under way on 128 slots, at two ticks a second.

### Rebuilds are fewer, and no quicker

| Races that ended with their chunk | How many | Seconds | Waiting for the first 256 kB | For the rest | Decoding, or queued for a core | Sources that failed |
|---|---|---|---|---|---|---|
| A | 76 | 4.4 | 0.6 | 2.4 | 1.4 | 3.2 |
| B, with windows of 2 MB in place of 512 kB | 16 | 4.0 | 1.3 | 1.0 | 1.7 | 2.5 |

These are means. The wider window only moved the wait, and went. A race is 210 MB through one busy machine, and the quickest took 1.3 s. A third of A's races ended early, some at once with up to 12 dead sources, probably from a lagging leader's recipes.
Whole rebuilds, with such restarts, still took up to 10 s in B and C, and the ranges that had moved waited for them.

## What stands in the way

The target is 29 s. The best real storm took 46.9, and one that loses its leader about 80.

1. **A successor gets a fifth of a core,** just when it has most to do. That is worth 25 to 30 s.
2. **Reduces take 18 to 27 s after the maps,** against 8 to 10 in a calm job.
3. **The cores.** Peers spent 14 to 16 CPU s/GB in the storms that kept their leader, and 5 to 6 in calm jobs.
