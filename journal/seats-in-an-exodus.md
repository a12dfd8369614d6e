# How often an exodus takes the seats

## The problem

One of 29 exoduses on 100 local peers stalled until everyone came back, and left no log. In that bed 30% of the peers crash within about a second. The guess was that five of the nine seats had gone.

## What the seats' own simulator says

The real seat code, nine seats and three standbys, with each of 40 peers crashing with a chance of 30% at a random time within the span. "Saturated" is `Office.saturate`: one sync in five takes up to 400 ms, and loops stall for up to 300.
An exodus counts as lost if a client had no commit for 7 s. There were 300 seeds in each cell.

| They crash within | Syncs of up to 20 ms | Saturated |
|---|---|---|
| One instant | 25 | 25 |
| 1 s | 0 | 6 |
| 2.5 s | 0 | 0 |
| 6 s | 0 | 0 |

Five more runs in the first row are left out. Most of their seats stayed, and the client was new and knew only three addresses; we take it that those had all gone, and didn't check.

So the guess fits: 2% on a saturated machine, against one in 29. It is not proof, since that run can't be traced.

**In all six losses within a second, the leader was among the leavers.** While it lives, it replaces seats faster than they go. After its fall nothing moves until a successor has committed its first entry, and each move then takes two changes of members.

## What could make it rarer

| Option | Gain | Price |
|---|---|---|
| Quicker moves under a living leader | None: those exoduses are already survived | |
| Eleven or thirteen seats | An instant's loss falls from 9.9% to 7.8% or 6.2%, by arithmetic | The leader, which is the bottleneck, sends every record to two or four more PCs, and they hold the keys |
| A quicker first commit and first move after an election | At most these 2% | Not tried. It belongs with a successor that starts warm |

Nothing was changed then. A real exodus takes ten minutes, not one second.

## More voters, at no price

**The price above was wrong for a large office.** From 600 peers on, eight standbys already have the log and the keys. They only don't vote. A voter is worth more than a standby: it counts at once, and a departure then takes one change of members to make up for, not two.

`WavesBenchmark` plays the real seat code, saturated. These are the seeds, of 200, in which a client had no commit for 9 s. A team is the four PCs of a switch. Only the number of voters differs between the rows of one size.

| The office; its voters | 30% crash at once | Within 1 s | Teams, within 1 s | Fall asleep within 3.5 s |
|---|---|---|---|---|
| 1,000; 9 | 15 | 4 | 4 | 4 |
| **1,000; 15** | 8 | 0 | 2 | 3 |
| 100; 9 | 15 | 3 | 2 | 1 |
| **100; 11** | 14 | 0 | 2 | 1 |
| 100; 13 | 12 | 0 | 1 | 0 |

So 11 vote from 100 peers on, 13 from 400 and 15 from 600. That puts the log on one more PC at some sizes, and on no more at the others.

We traced the 17 losses of the first two rows that were not instant. In each, most of the first voters left.

| Losses | What happened |
|---|---|
| 7 | The leader fell asleep, and the seats waited 2 s for it. In five a successor was elected, and then waited 2.1 s more before it counted any seat as silent |
| 6 | The leader crashed. The successor came 0.2 to 1.3 s later, and had made one change at most; in one case none was elected |
| 4 | The leader lived through most of it, but five or more seats went within 0.8 s, faster than it could replace them |

The second wait in the first row was an allowance for handshakes, though the election has just connected a successor to every voter that is awake. It is now 0.7 s. The table was made before that.

## On real processes

`bench/seats` crashes 30% of the local peers within a second: in turn single peers, and teams of five. The machine had two to six busy threads for each core. No job ran, and there was time for 73 of the hundred.

| Peers; seats | Exoduses | With the leader among the leavers | Lost | Otherwise a new client had its answer after: median, worst |
|---|---|---|---|---|
| 100; 11 | 61 | 18 | **2** | 1.3 s, 4.2 s |
| 40; 9 | 12 | 4 | 1 | 2.9 s, 5.0 s |

Both losses on 100 peers took six of the eleven seats, with the leader. In one they went within 0.4 s. The script then mistook the answer of `status`, so we know it only by its wait of 12 s.
In the other the leader and one more went first, and four followed 0.8 s later. The successor had removed one by then, and one more change would have saved it.
On 40 peers, two teams took five of the nine within 0.25 s, the leader first.
Nine seats were not run on 100 real peers, so the gain is the simulator's. A majority that goes at once is still lost, since a minority never decides.

## Waves, on a crowded machine

f136fd1a ran on 100 local peers with 3 GB and four cores, where the bed has 10 GB and ten. The machine's load was 55 to 320 on 32 cores, and it changed between a seed's jobs, so **these ratios can't be held against the targets** of 1.25, 1.15 and 1.5.

| Seed | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Calm, s | 8.3 | 18.1 | 9.9 | 8.2 | 10.6 |
| Exodus, over calm | 1.45 | 1.06 | 1.86 | 1.66 | 1.43 |
| Sleepers | 1.10 | 0.69 | 1.17 | 1.10 | 1.01 |
| Storm | 2.09 | 0.92 | 1.42 | 1.67 | 0.89 |

Every answer was right, no map ran again, and no job stalled. Four of the five exoduses cost over 1.4 times calm, where [a quiet machine](fleet-storms.md#waves-after-them) once gave 1.24 to 1.33. We didn't trace that. The last 27 of the hundred exoduses were not played.
