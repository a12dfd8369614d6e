# Where a storm's seconds go

## Problem

On 24 peers a storm took 1.48 times the calm time at the median and 2.12 at worst, and re-ran up to 18 finished maps.

## Method

The machine was shared, so the risk job was paced: it slept so that a map of 5.5 MB took 0.4 s whatever the load. That
gives 360 maps of 2 GB on 24 peers, two jobs to a storm, and 8.7 s a job when calm. Stores were in memory. Each peer logs
its attempts' times at debug level, and drawn as one row a peer they show every idle slot. Pacing hides what costs CPU,
such as a JVM's start or a rebuild.

## Findings, at `1d8024e`

| Seed | Two jobs, s | Over calm | Times the share present | Maps re-run |
|---|---|---|---|---|
| 1 | 29.9 | 1.72 | 1.13 | 7 |
| 4 | 28.0 | 1.61 | 1.08 | 0 |
| 2 | 24.8 | 1.43 | 1.07 | 10 |
| 7 | 29.0 | 1.67 | 1.08 | 3 |

So nine tenths of a storm's time is explained by the peers that are away. The rest, from the drawings:

| Cause | Cost each time | Done |
|---|---|---|
| A map's three holders all leave, and a reducer's new home needs it | 2.3 s with every slot idle, after a failover | See below |
| A departure turns three waves of reduces into four | 1 to 1.4 s | Nothing: finer ranges cost every calm job more pieces |
| A peer falls asleep near the end of the maps | 0.9 s, until it is called silent | Nothing: a loaded PC already gets mistaken for a sleeper |
| The last map goes to a peer that has just joined | About 0.6 s | Already bounded by `4fe3784`: the backup won before the new worker had finished |
| The leader crashes | 0.4 s with no new tasks | |
| A peer crashes or gives notice | Its running task | |

## Lost map outputs

Repair left a departed peer a second to come back before it rescued last copies. In an exodus someone leaves every
second, and the logs showed rescues failing because their only source had just gone. A map's last copy is now rescued at
once. A new leader also began the grace period only when it had settled, so a loss cost 2 s and then 1 s more. The two now
overlap.

| Maps re-run, seeds 1, 4, 2 and 7 | |
|---|---|
| Before | 7, 0, 10, 3 |
| After, load average 55 to 578 | 4, 0, 4, 4 |
| After, load average about 120 | 0, 0, 0, 2 |

No gain in time can be claimed from these runs. The later ones took 28.6 to 47.4 s on a machine whose load also slowed
the calm job by up to a third. `2685597`, which starts the grace period before anyone asks, was not timed alone. In seed 2
the 10 lost outputs were made again during the map phase, with no slot idle.

A rerun needs the leader to see no holder present, both when the loss is noted and on the tick that orders it. But a PC
that is starved of CPU for 1.75 s counts as away: at a load average of 384, seed 8 took 115 s, changed leader six times
and re-ran 59 maps. Its answer was right.

## What the quick rescue broke

Seed 7170 of 10,000 broke the fourth promise. Three of five seats crashed, and with them a map's last two holders.
Between the crashes its last copy had been rescued onto a peer that stayed, but the record of that copy had no quorum,
and committed only 21 s later. The leader went by its catalogue, saw no holder, and ran the map again.

A grace period now counts as over only when a record that was appended after its end has been applied. Records are
applied in order, so by then every copy that was reported in time is known. It costs one commit before a re-run.
Counting reported copies before they are logged was the other way; it was not built, because it would give the leader
a second list of holders.

## A sleeper that was waited for twice

On a machine twice as fast, the 8 GB job took 1.6 s, so a storm on 12 peers was timed on eleven jobs. Four seeds of nine each had one
job of 4.7 to 7.9 s among its neighbours of 2 s. In the three that we read, a peer had fallen asleep between two jobs. The logs showed
its transfers called off after 1.5 s, and then copies from it failing exactly 4 s later, though the leader had given it up 3 s before.

The leader named a silent peer once. With half the office away, that peer was often a chunk's only holder, so its readers went back to it,
now with their full patience, and nobody told them again.

| Option | Verdict |
|---|---|
| Name it again at each beat, and when it is given up (`5f14221`) | Chosen: one rule for reads, rebuilds, repair and writes. A false alarm breaks its transfers a few more times |
| Leave it out of the coordinator's answers | Not built: repair orders and locations that are already out would still wait |
| Less patience for a last holder | Not built: on three peers it would turn a slow put into a refused one |

The same commit expects an idle peer to report within a busy beat of being given an attempt, which saves up to 0.75 s more.

| The slowest job of each storm, s | Seed 1 | 2 | 4 | 7 | 8 |
|---|---|---|---|---|---|
| Before | 6.7 | 7.9 | 7.2 | 4.7 | 4.7 |
| After | 3.1 | 2.7 | 2.5 | 3.0 | 2.9 |

One run each, and the second had ten jobs in a slightly longer span, so the sleepers did not fall at quite the same points. Its clients also had
priority over other work on their cores, so the storms' totals can't be compared.
