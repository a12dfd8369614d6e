# From 24 peers to 1,000

Nothing larger than 24 real peers had run. Each bottleneck below was found by a profile or a log, first with 200
peers on one 32-core machine that others were also loading, and then on two-core virtual machines with ten peers each.
[The results](../docs/results.md) have the current figures.

## Every PC connected to every other

At 200 peers, 8 GB took 57 s cold and 34 s the second time. In that second job the peers used 780 CPU-s and the
tasks 143. There were 60,000 connections, and the network threads had most of the time, much of it in handshakes.
Each of 200 gatherers read a piece of each map from wherever that map's output happened to lie.

| Option | Verdict |
|---|---|
| Outputs anywhere on the mapper's floor | A million connections at 1,000 peers |
| Copies pushed to the readers | The same pairs connect, from the other end. Not built for this |
| **Depots:** 32 peers on each floor take the copies, and each makes way after 500 MB | Connections grow with the shuffle's size, and not with the square of the peers |
| **Fewer ranges:** none whose piece of a map stands for under 64 kB of input | 347 ranges in place of 595 at 200 peers, and about 400 in place of 2,000 at 1,000 |

The last two went in together (`9a0202e`), so their shares are not known.

**A wrong guess:** that this would be enough. The count of connections stayed near 55,000, and the job still took 48
to 123 s, with up to nine changes of leader. The rest were control connections: a peer that heard nothing from a slow
leader dropped its session and asked strangers, and their handshakes slowed the leader more. Once peers in a crowd
kept their sessions and asked only seats (`3209f56`), and each pair of cores was given to 13 peers, the warm job
took 20 and 23 s. The machine's other load differed between these runs.

## A sort that read the clock

The leader halted twice in ten seconds with "Comparison method violates its general contract". Two comparators asked
whether a peer was quiet *now*, and with 200 to sort, the answer changed halfway. Java's sort doesn't check lists
of under 32, and the simulator's clock stands still during an action, so neither could show it.

## A busy floor passed for a full trunk

With 100 peers on ten machines, the leader measured the 5 Gb/s link at 80, 198 and 148 Mb/s, and kept three jobs on
one floor. A job starts on one floor, so all the first outputs lie there. The other floor's readers then wait only for
far reads, which was the test for a full link, although it was the senders that were busy. Now no floor's readers may
be waiting for their own floor, and a tenth of the peers must be reading. The 1,000-peer runs had no such measure, but a
calm one at 300 did, so the test is still too easily met.

## Live peers counted as gone

The same ten machines had 90 departures for silence by the middle of a second calm job. A peer with a fifth of a core
can pause for 2 s. Each alarm aborted its transfers and moved its ranges. From 100 peers on, a peer may now be silent
four times as long. Calm jobs at 1,000 peers still lose about 40 attempts this way. The price is
that a sleeper holds its tasks up for 2.25 s in place of 0.75. A patience learned from recent lateness was considered
and not built: among thousands of PCs, one is always late.

## The leader as the shuffle's directory

400 gatherers must each learn where 9,000 outputs are.

| Design | What happened |
|---|---|
| Each gatherer's question is answered afresh | At 200 peers, encoding the answers was a quarter of the leader's time |
| Editions, 2 s apart at 1,000 peers, located once and shared | The first 1,000-peer job was half done after 52 s, lost its leader at 93 s, and was cancelled after 6 minutes |
| Editions that are also encoded once; gatherers that remember them; no repeated requests to a leader that is only slow | 278 s, with five changes of leader |
| The same, and seats that wait longer for a slow leader | 218 s cold and 192 s warm |

The second design's profile had 27% of the leader in `Locate` and 25% in encoding. A gatherer kept only the latest
edition's locations, so whenever a fetch outlasted an edition it asked for the rest again, by itself. Once answers
were late, every caller repeated its requests each time that it heard from the leader, and after 2.5 s anyway.

In the third, the leader was still deposed at 75 s, and its successors about every 25 s. Each had the same load, and a
thousand handshakes on top. So in a crowd a seat now waits eight times the longest recent gap between beats, and 16 s
for the successor of a silent leader. A leader that crashes closes its connections, and is replaced as fast as before.

## Parity under the quick compiler

Protecting 200 GB took over six minutes. In a profile of six peers, calls for `VarHandle` access had four times the
samples of the arithmetic. A plain benchmark of the kernel showed nothing wrong: 1,032 MB/s. It slowed to 338 MB/s
only if it had first been compiled while adding with a coefficient of 1. Copying words in blocks gives 972 MB/s in
either order. Parity for 60 GB on 300 peers then took 91 s, and for 200 GB on 1,000 peers 49 to 75 s.

## From 192 s to 48

A map waited 16 s for its copies, and one machine had 6,300 connections. These went in together (`7f001be`, `26609e7`),
so their shares are not known: depots in pairs, so that a mapper keeps to one pair and a reader needs one peer of each;
editions that wait for 4 MB a peer; a ration of backups; and a merge that takes thousands of small pieces in small batches.
The cold job then took 110.9 s and the warm one 70.9 s. Once gatherers also shared the answer about the outputs that
they lacked (`480d56e`), the warm job took 47.8 s, and the peers' CPU had gone from 52.9 to 10.6 s a GB.

The same code took 27 s on a later day's machines, and 33 to 40 s on those machines an hour later. Generating the claims
went from 58 to 95 s in that hour. So only runs that are minutes apart can be compared, and even they differ.

## The storm

With a span of one job, about 7 peers leave and 2 fall asleep each second, and after the exodus half are away. The
first run at 1,000 peers took 268 s against 48. Temporary log lines then gave, for each second, the copies of each
output, the attempts in each stage, each fetch's length and the repairs by kind. All but the first and last rows have a span of 27 s.

| Build | Exodus | Seconds | Calm | Leader changes | Maps re-run | Repair, GB |
|---|---|---|---|---|---|---|
| About `480d56e` | Mid | 268 | 48 | 4 | 666 | 81 |
| `a65a868`: rarer beats, a new leader keeps the depots, gatherers keep to them | Mid | 164 | 27 | 3 | 2,935 | 161 |
| The same | Mid | Cancelled at 90, one range left | | 0 | 574 | |
| Learned patience, no sleepers in locations, early reruns, last tasks twice | Mid | 56 | | 0 | 257 | 50 |
| Also reruns twice, on warm peers | Early | Cancelled at 120, 34 ranges left | | 2 | 725 | |
| The same | Early | 76 | | 0 | 278 | 70 |
| Also a busy leader that isn't paused; the leader killed at 3.5 s | Early | 96 | | 1 | 291 | 70 |
| Also three present copies of map output (dropped) | Mid | 110 | 33 | 0 | 659 | 132 |
| `fb986b8` | All | [With the earlier results](earlier-results.md#the-fleet) | | | | |

Every row that committed was checked and right, except the 110 s one, whose peers were stopped while it was read. Nothing is known of the first row's check.

**Sleepers set each fetch's time.** A new gatherer reads from 300 holders, and 14 peers are asleep but present at any
time. So most fetches of that size took 3.75 s or more, and some waited 15 s for a handshake.

| Option | Verdict |
|---|---|
| A fixed 1.5 s, as in a small office | Dropped in `a6c775a`: busy holders seem silent, and their callers take their handshakes to the next |
| Wait for the leader's word | The 3.75 and 15 s above |
| Start at 1.25 s and learn from false alarms | A sleeper cost 1.3 s. But a cold, calm job made 62,000 to 72,000 connections in place of 45,000 |
| **The same, only after four peers have failed** (`34ee248`) | 43,000 connections in a cold job after the load, which had made 49,000 before |

**A busy leader took itself for paused.** A new leader in an early exodus had its ticks wait over a second behind
reports. That was the test for a pause, during which absence proves nothing. So for most of a minute it repaired little,
and evicted no sleeper. Now a report counts as a sign of being awake too (`2aa60cb`). It also stopped
locating wanted outputs for readers that are several editions behind, since each of those needed its own answer.

**Every new gatherer waits for the slowest rerun.** An output is lost only if its mapper has gone, and the mapper held
its input, so that input often has to be rebuilt from 32 peers, any of which may leave meanwhile. In one run, 100 ranges
were still waiting when two such rebuilds were 7 s old. Two designs were tried:

| Design | Result |
|---|---|
| **Run it again sooner, twice, and on warm peers** (`fb986b8`) | Kept. Its share is not known. With no ration, a cut between the sites started over 900 backups, so it has one |
| Lose fewer: once the maps are done, copy an output as soon as only two holders are present | Outputs with no holder fell to about five at a time, but only after 20 s of copying 2 GB a second on machines that had no CPU to spare. The last 120 ranges took 25 s, against 17 and 32 s in runs without it. Dropped |

**What is left** is CPU. A storm costs the machines 1.8 to 3.1 times a calm job's. In a profile of the peers during an early
exodus, 15% was handshakes, 15% the JVM's own threads, 21% other socket work, 8% fetching and 7% parity. A reduce took 7 to 12 s on a worker
that had not reduced before, against 2 s. Not tried: giving a lost range to a peer that already has one. That would save connections and
warm-up here, but double the reduce phase on PCs that have cores of their own.

**A cut between the sites** leaves about half of the outputs out of reach, since each has all its copies on one floor. The grace
is a second, so in a cut of 15 s 1,169 and 2,846 maps ran again, where waiting would have been cheaper. The leader can't know how long a cut will last.

## Earlier runs

### The first rebuild against release 0.1.0

640 peers on 64 two-core machines, 128 GB, and 3.2 Gb/s each way between the sites. The builds ran one after the other on the same
machines, with no churn. Only the counts of records in and out were compared, and they were equal.

| Build | Cold, s | Warm, s | Maps done when warm, s |
|---|---|---|---|
| 0.1.0 | 67.0 | 45.7, 42.4 | 29.3, 28.9 |
| `72f9376` | 77.5 | 48.2 | |

So here the present code is about a tenth slower. The cores are the limit, not the trunk, and [bands](bands.md#where-bands-lose) cost them more.

### Release 0.1.0 on 1,000 peers

| Measure | Target | Aim | Result |
|---|---|---|---|
| Calm | 120 s | 60 s | **Met:** 39 s warm, 61.4 s cold |
| Storm over calm, median of early, mid and late | 1.75 | 1.5 | **Missed:** 2.16, or 1.81 with the second run of the mid exodus |
| Stalls, wrong answers | 0 | 0 | **Met** |

The machines were virtual, with two AMD EPYC cores and 8 GB each, in two sites capped at 5 Gb/s each way. Their traffic
went through tunnels on their own cores. Their speed varied by a factor of two from hour to hour, and these runs fell in a slow one.
All are of `fb986b8`, on 1,000 peers, with a storm's span of 39 s. The leader is the last one of each run.

| Run | Seconds | Over calm | Maps done | Mean share present | CPU s/GB: workers, peers, machines | GB: across, repair | Maps re-run | Leader changes | Leader: peak cores, MB |
|---|---|---|---|---|---|---|---|---|---|
| Cold | 61.4 | | 41.4 | 1 | 19.0, 12.6, 41.6 | 19.4, 0 | 0 | 0 | 0.61, 231 |
| Warm | 40.4 | | 22.6 | 1 | 8.0, 9.7, 25.6 | 19.5, 0 | 0 | 0 | 0.58, 247 |
| Warm again | 37.5 | | 22.4 | 1 | 7.2, 9.3, 24.3 | 19.6, 0 | 0 | 0 | 0.70, 270 |
| Late exodus | 70.4 | 1.81 | 24.0 | 0.73 | 10.2, 18.6, 44.0 | 24.4, 64 | 297 | 0 | 0.70, 284 |
| Mid exodus | 84.3 | 2.16 | 25.0 | 0.65 | 11.3, 23.1, 51.6 | 28.4, 63 | 484 | 1 | 0.65, 294 |
| Early exodus | 118.8 | 3.05 | 87.5 | 0.58 | 14.0, 38.4, 78.5 | 31.5, 78 | 254 | 1 | 0.75, 311 |
| Mid exodus again | 67.7 | 1.74 | 25.5 | 0.68 | 10.4, 20.0, 45.2 | 26.7, 48 | 294 | 0 | 0.91, 316 |
| Power loss and a cut | 86.3 | 2.21 | 29.2 | | 9.8, 23.9, 48.5 | 27.7, 15 | 1,169 | 2 | 0.67, 326 |

- The shuffle is 29.3 GB. The rows are in the order of the runs, so the later ones had the input copies that the earlier ones' repair had made.
  A calm job followed each storm, with half of its peers just back, and took 41.7 to 46.1 s.
- The first mid exodus's answer was deleted by mistake before it had all been read, which is why that run was repeated. Every other answer was right.
- In the last run, five machines lost power and their unsynced writes 8 to 14 s in, the leader's among them. The sites were cut apart from 30 to 45 s.
  Afterwards `fsck` found every copy sound.
- Answers were read once the peers were back. A new output has no parity yet, so with half of the peers away, part of it has no holder present.

**Why the storm misses.** It costs the machines 1.8 to 3.1 times the CPU of a calm job, and they have little to spare. About 45% of the
ranges lose their home and are gathered again, over new connections and for cold workers. Repair moves twice the shuffle's bytes.
And each new gatherer waits for the slowest map that has to run again. [The journal](#the-storm) has the profile and the designs tried.

### What bends the curve

The same machines and build, with 200 MB for each peer. The two smaller clusters ran at the same time, and shared the link between the sites.
Figures after the times are means of the warm runs.

| Peers | Cold, s | Warm, s | GB a second | Maps done, s | CPU s/GB: workers, peers | GB across | Leader: peak cores |
|---|---|---|---|---|---|---|---|
| 100 | 53.4 | 32.0, 29.4 | 0.65 | 20.6 | 7.3, 12.1 | 2.1 | 0.35 |
| 300 | 64.8 | 38.2, 33.6 | 1.7 | 26.3 | 7.5, 12.0 | 6.3 | 0.66 |
| 1,000 | 61.4 | 40.4, 37.5 | 5.1 | 22.5 | 7.6, 9.5 | 19.6 | 0.64 |

Ten times the peers do 7.9 times the work, and a GB costs no more CPU. The time grows after the maps, from 10 s to 16.

- **The link between the sites.** A quarter of the shuffle crosses it each way, which at 1,000 peers takes 12 s. It is nearly full for most of that time, so gathering ends after the maps do.
- **Ranges don't grow with the peers.** There are about 300 at 100 peers and 400 at 1,000, [so that pieces aren't tiny](../docs/scheduling.md#defaults). In the large cluster
  each is seven times the size, and 600 slots have none.

### On one computer

`bench/fleet here` ran 8 GB on 208 peers at `6c57487`, with a storm's span of 20 s. Other work kept the 32 cores overloaded
throughout, and peers that leave give their share of them to the rest. So the storms' times flatter it.

| Cold | Warm | Early, mid and late exodus | Two of 16 machines killed | A cut of 15 s |
|---|---|---|---|---|
| 45.6 s | 17.3, 18.4 s | 23.8, 23.8, 19.7 s | 20.1 s | 39.6 s |

The bed was stopped for lack of memory before it had read the last answer. The others were right.

## A storm that took the seats

At `77e8e0d`, on 320 peers, the same storm took 151.9 and 95.3 s against 34 calm. In the slower run the leader removed one departed seat 24 s in, promoted no standby in the next 16 s, and then lost its
majority for 25 s. Why no standby was promoted was not found. Afterwards the peers took four times the workers' CPU, and made about 370 new connections a second.

The calm job before it, with 96 peers just started, changed its leader three times. A new leader's machine is still running tasks, and its cores are full. Neither has been cured.

**Not tried:** larger pieces. 2,912 maps and 385 ranges make 1.1 million pieces of 7 kB, and fetching them is about a third of the peers' profile.
