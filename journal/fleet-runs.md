# What only 100 machines could say

[The first Fleet](fleet.md) tells how 1,000 peers came to work at all. This file has each later borrowing of machines: the question, written beforehand, and the answer.

## 1. Are the stalls gone at 1,000 peers?

On one machine, 100 peers now get through an exodus, sleepers and storms in 0.9 to 1.3 times calm. That bed has one departure a second and no trunk. The Fleet has nine a second, and 1,000 peers
need over 400 GB of memory. So: does the new commit hold there, what does renewing copies cost on a full trunk, and where do the machines' 25 CPU seconds a GB go?

`1f8f5ca0`, on 100 two-core AMD EPYC machines with 5 Gb/s between the sites, for 59 core-hours. Each figure is one run. Every answer was right.

| Run | Seconds | Over calm | CPU s/GB: workers, peers, machines | New connections | Maps run again |
|---|---|---|---|---|---|
| Cold | 70.5 | | 20.6, 21.6, 53.0 | 36,675 | 0 |
| Calm | 38.5, 35.2 | | 7.8, 9.7, 24.2 | 10,744 | 0 |
| Exodus | 56.1 | 1.52, where 0.3.0 had 3.9 | 8.0, 17.4, 37.4 | 57,827 | 135 of 13,930 |
| Sleepers | 44.1 | 1.20, for 3.0 | 7.7, 11.1, 27.6 | 14,152, for 215,000 | 0 |
| Storm 2 | **Cancelled at 198**, with its maps not quite done | | 10.0, 65.4, 118.1 | 301,644 | 1,738 |

**So the storm still stalled, for reasons that 100 peers had not shown.** [The seats lost their majority](slow-standbys.md) for 25 s in the middle of the exodus, and nothing was renewed meanwhile.
About 4,000 maps were storing their runs at any time, for 4 s each, and went with their PCs. The trunk was not the limit: 6 GB crossed it in a calm job.

## 2. Do fewer workers and quicker seats end it?

Peers now share their machine's cores, and vacant seats are given up at once. On one machine that nearly halves a calm job. Only the Fleet can say whether a storm's reruns and connections fall with it, how long a standby
takes to load under a real job, and whether runs should be [renewed at two copies or at one](renewal.md).

`71c9baf2`, on the same kind of machines, for 50 core-hours. Every answer was right.

| Run | Seconds | CPU s/GB: workers, peers, machines | New connections | GB across | Maps run again |
|---|---|---|---|---|---|
| Cold | 49.6 | 10.3, 14.1, 32.3 | 18,182 | 12.4 | 0 |
| Warm | 26.5, 24.4, 25.3 | 5.6, 5.9, 16.1 at best | 3,052 | 1.6 to 2.8 | 0 |
| Warm, with maps that sent their runs across | 28.4 | 5.6, 7.1, 18.5 | 8,689 | 11.5 | 0 |
| Exodus | 36.8 | 6.7, 8.0, 21.9 | 11,388 | 3.6 | 36 of 9,104 |
| Storm 2 | **Cancelled at 137** | 5.1, 28.0, 55.2 | 76,538 | 12.8 | 4 |

The storm [lost its quorum again](slow-standbys.md#that-was-not-enough), so the renewal was not compared. Before that, maps fell from 400 a second to 100 while the machines were half idle: **the leader is the limit**, on 0.5 to 0.8 of a core.

## 3. Does a cheaper leader, with more standbys, get through?

The model has no seats, and its leader has a core to itself. So it can't say whether eight standbys keep the quorum, or what [resumed rebuilds](resuming-rebuilds.md) and fewer messages gain on machines whose cores are shared.

`c9be3344`, then release 0.3.0, and then `c9be3344` again, on the same machines. Every answer was right.

| Seconds | `c9be3344` | 0.3.0 |
|---|---|---|
| Cold | 34.5, 33.4; and 37.6 beside the end of a stalled job | 64.7 |
| The second job | 22.5, 22.7, 22.3 | 38.9 |
| Warm | 19.3, 19.9, 19.4, 20.6, 19.8 | 31.7, 37.4, 40.2 |
| CPU s/GB when warm: workers, peers, machines | 4.0, 4.5, 12.3 | 6.9, 10.0, 24.7 |
| Exodus | 32.4; 8 maps ran again | |
| Sleepers | 21.4; none | |
| 200 MB alone; beside the big job | 1.2 to 1.5; 9.6, 3.7, 2.6, 2.3, 11.3, 3.8, 2.9, 1.0, 6.4, 8.5 | |
| Storms 2, 3 and 1 | **All stalled,** at limits of 110, 100 and 100 | |

A storm's span is the calm time, so a job that is twice as fast meets departures that are twice as frequent: ten a second, and nearly as many cold starts. The quorum now held through seven leaders.
But a leader that was elected in the exodus took 2 to 5 s to answer, while the machines that we sampled had 20 to 30 runnable threads. In storm 3 a third of the maps ran again. Two machines were lost in that storm, perhaps for lack of memory.

**These storms had a bug of our own in them.** Sending a snapshot's parts four at a time [flooded any standby that answered late](bugs/late_pulls_multiply_snapshot_parts.md), and swamped its leader. A review found that while these ran.
It also stopped about one start in three of 100 peers on one machine, for up to a minute.

## 4. And without that flood?

The machines are still there for Spark. The same storms on the mended code will say how much of the stall was the flood. They are also the first real test of [relayed editions](relayed-editions.md), which 100 peers are too few to use.

Spark took 56.1 s cold, and then 75.2, 52.1 and 60.0, on 98 machines, with right answers. `8fda0cba` had 97. The third and fourth questions together cost 211 core-hours.

| Run | Seconds | CPU s/GB: workers, peers, machines | New connections | Repair, GB | Maps run again | Leader changes |
|---|---|---|---|---|---|---|
| Cold | 30.9 | 8.0, 8.5, 21.2 | 7,477 | 0 | 0 | 0 |
| The second job; warm | 20.7; 19.4, 20.3, 19.7 | 3.9, 4.6, 12.4 at best | 1,679 | 0 | 0 | 0 |
| Storm 2 | **Cancelled after 100,** with 123 of 400 reduces done | 8.7, 36.7, 71.3 | 82,553 | 75 | 1,532 | 1 |
| Storm 3 | **Cancelled after 100,** with 99% of its maps done | 7.6, 37.3, 71.0 | 90,804 | 28 | 2,083 | 2 |

Relaying costs a calm job nothing that shows.

**A wrong guess:** that the flood, or a change of leader in the exodus, was the stall. Storm 2 kept one leader for 67 s. It finished 8,200 attempts in its first 17 s, and then 50 to 70 a second, mostly reruns,
each of which fetched for 2 s and stored for 2 more. The four sampled machines were 45% idle over the first 45 s. The model loses 340 runs in such a storm, and the real one 1,500.

What we would try next, none of it measured:

- **Lose fewer runs.** A site now has 24 pairs of depots, so a pair that goes leaves about 200 runs on their mappers alone, and the leader orders each copy singly. A depot could hand its whole stock to a new partner by itself. A fourth copy while churn is fast is the simpler trial.
- **Make reruns cheap.** A run is lost only if its mapper has gone, and that PC's machine held the input.
- **Find where a store's 2 s go** while the cores are idle: the leader's answer, a sleeper or a handshake.

The bed has a fault too: `load` gives up if a machine is lost while it waits for everyone.

## 5. Was it the sleepers that nobody was told of?

The logs of the fourth run show that 93% of storm 2's attempts were done after 21 s. The rest took a minute, and their slowest fetches lasted about 16 s or 32. A stream bears 16 s of silence unless the leader says that its peer is asleep,
and the leader told only peers that had tasks. Since cores are shared, four in five have none, though they relay writes, add up a rebuild's terms and renew copies. The model gives every PC tasks, so it can't show this.

Now all are told, and copies are ordered and logged in batches. Does the storm commit, and what does it wait for next? The build has a throw-away patch that logs the leader's queues each second.

A draft of `eca78c7a`, for 63 core-hours. Its renewals had half of each link, where they now have the usual fifth.

| Run | Seconds | CPU s/GB: workers, peers, machines | New connections | Repair, GB | Maps run again | Leader changes |
|---|---|---|---|---|---|---|
| Cold; the second job; warm | 28.8; 21.2; 20.1 | 4.8, 4.5, 13.3 at best | 2,086 | 0 | 0 | 0 |
| Storm 2 | **Stalled** | | 56,590 | 7 | 0 | 2, and then no quorum |
| Storm 3, on workers that had gone cold | **Stalled** at 90 | 12.2, 40.5, 79.0 | 79,532 | 84 | 702 | 0 |
| Storm 3, warm | **39.7,** and right | 6.2, 10.7, 26.2 | 12,482 | 44 | 22 | 0 |
| Storm 5 | **Stalled** at 70 | 7.6, 35.1, 66.8 | 84,982 | 21 | 779 | 2 |

So a storm can now commit, and its reruns fell from 2,083 to 22. The three stalls showed two more causes: [too many rebuilds at once](rebuild-limit.md), and [eight seconds without repair after a change of leader](heirs.md).

## 6. Does a storm survive a change of leader?

Both of those are mended, as far as one machine can show, which isn't far: it has neither 700 handshakes for one core, nor 600 orphans. So the storms that stalled are played again, with an early one, the exodus and the small jobs.

A draft of `c36dea3b`. Every answer that committed was right.

| Run | Seconds | CPU s/GB: workers, peers, machines | Repair, GB | Maps run again | Leader changes |
|---|---|---|---|---|---|
| Cold; the second job; warm | 26.2; 23.1; 19.4 | 4.4, 4.3, 12.6 at best | 0 | 0 | 0 |
| Exodus | 29.6 | 5.5, 7.1, 18.7 | 13 | 30 | 0 |
| Storm 5 | **Cancelled at 90,** in its reduces | 9.2, 27.7, 57.8 | 105 | 734 | 1 |
| Storm 1 | **Cancelled at 90,** with 328 of 400 reduces done | 8.5, 26.4, 55.3 | 79 | 181 | 3 by then |
| Storm 2 | **Cancelled at 90** | 6.1, 27.7, 53.8 | 87 | 261 | 3 |
| 200 MB alone; beside the big job | 1.4 to 2.0; 1.7 to 11.2 | | | | |

The seats were now safe: a change took 50 ms, an heir won every election that we read, and nothing collapsed. But all was slow. The leader fell from eight ticks a second to three with the first departures, and slots stood empty.

**A wrong guess:** that stores of 10 s were held back by the trunk's pacing. Four in five never left their floor. They were [crowded onto new depots](slow-depots.md#a-new-pair-drew-every-writer).

## 7. What does a storm cost the leader?

The model's leader has a flat profile in a storm, but it has no seats and no sockets. So, on the same machines, a throw-away thread samples the real leader's stack through storm 1, with the depots mended.

A draft of `31c2d3d0`. With the sixth question, 98 core-hours. Storm 1 was **cancelled at 90** again, after two changes of leader, with 287 maps run again.
The profile was flat: 22% in ticks, 10% in gatherers' questions, 9% each in placing and dealing, and 8% in choosing repair's targets.

By our estimate, a storm that has lasted takes 145 of the 175 cores: 35 for rebuilds, 30 for peers that start, 21 for renewal, 20 for cold workers, 15 for idle peers, 14 for handshakes and 10 for gathering again.
Its last 28 s went on rebuilds alone. Their median was 8 s and their least 1.1, since each sleeper among the sources cost 2 to 3 s, or 16 just after a change of leader.

## 8. With cheaper starts and fewer rebuilds?

A peer now starts on a third of the CPU, a rebuild gives up on a sleeper after 1.25 s, and the last copy of input that is still to be mapped is rescued. Only this bed is short enough of cores to show whether that is enough.

A draft of `2f0461b6`, for 59 core-hours, with the limit raised from 90 s to 130. Its peers still had a compiler option that was undone afterwards. **All three storms committed,** with right answers.

| Run | Seconds | CPU s/GB: workers, peers, machines | Repair, GB | Maps run again | Chunks that needed a rebuild | New leaders, by the logs |
|---|---|---|---|---|---|---|
| Cold; the second job; warm | 27.2; 19.8; 18.8 | 4.6, 4.3, 12.7 at best | 0 | 0 | | 0 |
| Storm 1 | 79.0 | 8.4, 22.3, 47.2 | 88 | 114 | 173 | 3, of which the report counted 1 |
| Storm 2 | 67.4 | 7.1, 19.2, 40.1 | 82 | 141 | 89 | 1 |
| Storm 3 | 92.6 | 7.1, 24.2, 48.5 | 92 | 583 | 113 | 3 |
| 200 MB alone; beside the big job | 1.7 to 1.9; 2.0 to 9.3 | | | | | |

Storm 3 had taken 39.7 s in the fifth run, when it kept its leader and renewal had half of each link. This time its first leader went as the exodus began.

What is in the way, largest first:

- **A change of leader** still takes about 7 s, in which nothing is renewed. The reduces then wait for hundreds of reruns. A holder could renew its runs by itself, or runs could get a fourth copy in a storm.
- **Slow stores.** In storm 1 the last 260 maps had been storing for 8 s on average, so the depots' handicap did not end that. Renewals also go to depots, twelve at a time, which we have not tried to change.
- **Rebuilds.** The rescue of unmapped input took storm 1 from 213 chunks to 173, and an earlier run without it had 174. So it has shown no gain. The shorter wait for sleepers took the mean from 9.0 s to 7.3.
- **The small job** gained little from keeping away from the depots, though the model had it at 3 to 4 s.

## 9. Did what the model could not judge help?

Since then renewal starts sooner and has half of each link in a storm, depots have fewer writers each, scarce input is mapped first, and a storm starts fewer cold workers. Control messages now count against a link.
The model gives all that a tenth at most, but its storms are half as long as the real ones. One machine shows nothing either way. So: are the same three storms shorter, and is the calm job no slower?

`06f76ae2`, for 89 core-hours. One machine was lost during the calm jobs. Every answer was right.

| Run | Seconds | Maps done at | CPU s/GB: workers, peers, machines | Repair, GB | Maps run again | Leader changes |
|---|---|---|---|---|---|---|
| Cold; the second job; warm | 40.8; 27.8; 26.0, 24.0, 27.3 | 16.4 at best | 5.5, 5.4, 15.4 at best | 0 | 0 | 0 |
| Exodus | 31.2 | 21.5 | 5.7, 7.9, 20.3 | 14 | 85 | 0 |
| Sleepers | 34.3 | 25.0 | 5.5, 6.7, 18.2 | 1 | 0 | 0 |
| Storm 1 | 76.1 | 54.9 | 7.3, 20.5, 42.4 | 55 | 20 | 2 |
| Storm 2 | 78.7 | 39.9 | 6.9, 19.9, 41.8 | 81 | 75 | 3 |
| Storm 3 | 89.0 | 67.3 | 8.4, 23.9, 48.7 | 71 | 938 | 1 |
| 200 MB alone; beside the big job | 2.8 to 4.0; 4.1 to 16.4 | | | | | |

**The storms were no shorter:** 81 s on average, against 80. Their ratios fell to about 3 only because the calm job took 26 s and not 19, which also spreads a storm's departures more thinly.
We put that down to the machines, since the workers needed a quarter more CPU for the same maps. But no older build ran on them, so the second half of the question is unanswered. That was a mistake in the plan.

Reruns fell where the exodus came during the maps, from 114 and 141. Where it came late, with most runs already made, they rose from 583 to 938. [In the model](fleet-model.md) a fourth copy halves reruns, and costs more time than it saves.
The small job was slower, alone too, and we have not traced that.
