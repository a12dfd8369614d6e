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
- **The depot ranks and paces.** `RenewalQueue` runs four copies at once within repair's share of the port, and four more last copies at full speed. If a queued run loses another holder, the leader repeats the order with its new rank and sources.
- **The queue outlasts the leader.** A successor rescues last copies among depots whose disks it has yet to check. In the real trace that check had stopped all copying for 4 s.
- **Depots are declustered while peers go fast.** With fixed pairs, a depot that goes leaves up to 200 MB of last copies on its partner. Each writer now pairs the depots in its own way, so they lie on a dozen.
- **A leased map whose input is down to one holder begins next** (`ScarceMaps`). Splits had long been dealt scarcest first, but leases then put them behind up to 10 s of other maps.
- **A racer whose holder goes carries on from the block's next holder.** It had dropped out, and the fifth to do so ended the race.

Large runs and parts keep to the leader's budgets, since they need its knowledge of the uplinks.

## In the model

The Fleet in the full-size simulator, through storms 1 to 18 with a span of 23 s. In the last nine the leader is also killed at 16 s. All ran side by side on 32 quiet cores, at f65090c9, where depots were declustered from the start or never.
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

A fourth copy of every run was played in four storms. It halved the reruns again, but moved 35 GB more, and three of the four took 1 to 6 s longer.
The storms that are still over 3% all lose their leader, most of them during the exodus.
