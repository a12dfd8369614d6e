# Where the time goes

The risk job at full size, on real processes, before we choose what to speed up and after each big change.
`bench/fleet where` prints these tables, and [its method](../bench/README.md#the-fleet) describes the beds. Seconds are the client's.

## The limit

It is the least time that the scarcest resource allows.

| Resource | What is counted |
|---|---|
| Cores | The rows' own work, and the machines' price of plain TCP for every byte that must move. Runs are sent three times: to two further holders, and to their reduce. Output is sent twice |
| Disks | Three copies of the runs and of the output |
| Ports | The bytes that must move |

The rows' own work is priced at 0.92 CPU s for each GB of input. That is the quickest that the unchanged job has been seen to run: in a throw-away engine with no tasks, spills or network, which read and wrote packed, sealed and checksummed files on a Zen 5 core.
It is the best that anyone wrote, not a proven bound, and the beds' cores are slower. It leaves out TLS and all coordination.

## 0.5.0, where this release began

Measured at 0d02095e with a log line for each step of an attempt, on three different sets of machines. The limits here slow the rows' own work by the 1.8 times that workers were slower on the Fleet.

| | Fleet: 1,000 peers, 200 GB | Office: 4,000 peers, 800 GB | Load: 40 peers, 400 GB |
|---|---|---|---|
| Calm runs | 27.7, 25.4, 26.7 | 55.1, 54.1 | 76.6 |
| The limit | 5.7, by cores | About 5.7; its prices weren't measured | 39, by disks |
| Over the limit | 4.7 | 9.6 | 2.0 |
| Maps: half of the machines, 90%, the last | 17.6, 18.3, 18.6 | 39.0, 41.1, 42.3 | 59.4, 61.4, 62.3 |
| Reduces, likewise | 22.6, 23.6, 24.4 | 47.7, 49.0, 51.2 | 75.4, 76.1, 76.4 |
| Cores in the maps, %: workers, peers, kernel, disk, stolen, idle | 23, 26, 27, 0, 10, 14 | 10, 21, 15, 0, 12, 41 | 19, 19, 27, 11, 13, 11 |
| In the reduces | 42, 13, 17, 0, 5, 22 | 28, 14, 13, 0, 9, 35 | 54, 10, 14, 0, 7, 15 |
| The leader's thread in the maps, %: running, queued for a core | 50, 37 | 80, 11 | 12, 15 |
| Storing one map's runs: typical, slowest 1% | 0.38, 1.9 | 0.36, 4.0 | 4.4, 30 |
| Why the last maps were last | Fetching input | Storing | Storing |
| Why the last reduces were | A second or third wave | The same | The same |

No bed had a long tail. Each asked for a different cure:

- **The Office waited,** for a leader that spent 0.8 ms on each map and for too few depots. So the coordination had to change.
- **The Fleet was busy,** mostly moving bytes. So each machine must do less.
- **Load queued for its disks** in the maps, and left them idle in the reduces.

## After leases, and stores that don't ask the leader

**The question for 200 machines.** With stand-ins on one machine the leader's cost for each map has fallen. But stand-ins move no bytes, and one machine can't hold 4,000 real peers.
So: how much of the Office's time was really the leader's, and what stands behind it? And why did three of 4,000 peers halt on an internal error, which no smaller bed has shown?
The Fleet can't answer either, since its cores are already full.

### The run

The Office, on 200 machines of four cores with 20 Gb/s between the floors. It took 456 core-hours. Three builds ran on the same machines, one after another and not alternately, since each needs its own load.

- **A** is a draft with leases, writers' own lists of depots, the time table and the reading plans.
- **B** is A with the halt below fixed, and with one line that keeps writers on their depots when all of those are slow. It started from A's disks.
- **0.5.0** is 0d02095e.

Plain TCP cost 7.5 CPU s/GB there, which makes **the limit 4.0 s.** Every answer was read back and right, by its totals and 59,510 sampled lines, or had a right one's digest.

| Seconds, every run | 0.5.0 | A | B |
|---|---|---|---|
| First job after the load | 42.0 | 39.9 | |
| Cold, with all peers started again | | | 44.6 |
| **Calm,** in their order | **38.9, 37.3** | **28.0, 27.6** | **35.1, 26.3** |
| Default options: 9,510 maps | | 27.4 | |
| The leader is killed | 53.5 | 45.4 | |
| The leader is frozen | | | 46.9 |
| 30% crash; 1,200 departures, and 51 maps run again | | | 42.7 |
| Peers that halted | 0 | 8, 12, 3, 1 and 9 | 0 |

**The gain is 1.4 times,** and 1.1 in the worst run. The target is 3.

**A wrong guess:** until the release had run we took it for 2 times, against the 55 s above. These machines were simply quicker.

| The last calm job of each | 0.5.0 | B |
|---|---|---|
| Seconds; over the limit | 37.3; 9.4 | 26.3; 6.6 |
| Maps: half of the PCs, 90%, the last | The last at 27.7 | 15.7, 16.5, 17.4 |
| Reduces, likewise | Committed at 35.5 | 20.5, 21.7, 24.1 |
| Cores in the maps, %: workers, peers, kernel, stolen, idle | 11, 23, 16, 8, 41 | 19, 31, 21, 10, 19 |
| In the reduces | 23, 11, 11, 7, 48 | 39, 16, 13, 7, 25 |
| Slots in the maps, %: computing, sending, disk, waiting | Not measured | 18, 27, 0, 54 |
| Of that waiting: for the leader, a core, other PCs, other tasks | | 30, 13, 4, 6 |
| Slots in the reduces | | 38, 19, 0, 42 |
| Of that waiting | | 4, 14, 0, 24 |
| Why the last three were last, in each phase | | Two waited, and one was slower |
| The leader's thread in the maps, %: running, queued | 63, 18 | 70, 11 |
| Its ms for each map | 0.48 | 0.33 |
| CPU s/GB: workers, peers, whole machines | 4.9, 7.2, 17.7 | 4.9, 6.2, 15.5 |
| New connections | 48,000 | 20,000 |
| GB across the trunk | 2.4 | 6.6 |

0.5.0 gives no phases, so its cores are counted to each phase's end, and B's to the 90%.

### What stands in the way now

1. **The leader is still full, and no longer with maps.** A's thread ran for 11.9 s while it dealt 9,510 maps, and for 11.5 and 13.2 s while it dealt 36,368. So nearly all of that follows the peers, the homes or the clock.
   We suspect reports and the homes' polls for the feed, but have no profile from these machines. Slots waited for it 3 to 47% of the time, from one calm run to the next.
2. **The cores' present work takes 15.5 s by itself:** 12,400 CPU seconds on 800 cores. Two thirds of it are the peers and the kernel, not the workers. No change to the leader can reach the target of 12.7 s without that falling.
3. **Reduces take 7 s, with a quarter of the cores idle,** and 12 s in B's slow run. There the last PC was on a machine whose peers took 4 to 7 times as long as most, and kept its ranges all the same.
4. **A change of leader costs 18 to 20 s, where it cost 0.5.0 15.** Leases didn't cure it. The killed run opened 207,000 connections, and slots waited for the leader during half of the maps' time.
   By reading, a successor [books other depots](shelves.md), so that every writer and reader meets new peers.
5. **An exodus costs 1.4 to 1.6 times calm,** with slots waiting for the leader 56% of the maps' time, and 31 GB of repair.
6. **The new build sends three to five times as much across the trunk.** It is far below this trunk's rate, but a real night's is scarce. It is not traced. Nor are the 31 GB of repair in the run with default options.

### The halts

All 33 were one race. As an attempt ended, its thread handed the loop the protobuf builder of its result, and then read that builder once more. Reading a builder builds its parts, so two threads changed one list, and either might throw.
The loop now gets the finished message. B ran five jobs without a halt.

0.5.0 has the same lines, so we take this for the cause of its three halts too. That isn't shown: here it ran four jobs without one. A hit it far more often, and we don't know why.
No test reaches the race; the method that took a builder now takes a message.

## The Fleet, with every peer profiled

**The question, written before the run:** what fills the leader's thread, and where do the peers' and the kernel's cycles go, when pieces are small and the network is real?
One machine can't say: its loopback costs a tenth as much, and it holds a tenth of the peers. The Fleet is the smallest bed with both.

The build was d481870a, with async-profiler sampling every peer each 5 ms, which costs some of these seconds. Plain TCP cost 7.6 CPU s/GB, so the limit was 3.9 s. Every answer was right.

| | Calm | The leader is killed | Storm 2 |
|---|---|---|---|
| Seconds | 29.3, 28.7, 27.0 | 37.8 | 109.9 |
| Maps: half of the PCs, 90%, the last | 17.2, 17.7, 18.3 | 25.0, 25.7, 26.5 | 68.9, 103.8, 105.4 |
| Reduces, likewise | 22.1, 23.2, 24.7 | 30.4, 32.3, 35.1 | 95.2, 106.2, 106.2 |
| Cores in the maps, %: workers, peers, kernel, stolen, idle | 23, 29, 26, 14, 8 | 21, 26, 24, 11, 19 | 8, 26, 21, 7, 37 |
| In the reduces | 46, 12, 16, 7, 19 | 40, 12, 16, 6, 26 | 9, 24, 18, 6, 43 |
| What slots mostly waited for in the maps, % | A core, 49 | The leader, 45 | Other tasks, 55 |
| Maps run again; GB of repair | 0; 0 | 0; 0 | 799; 84 |

| The calm leader's thread | % | An ordinary peer | % |
|---|---|---|---|
| Choosing and ordering tasks | 29 | Sending and receiving bulk bytes, with TLS | 24 |
| Repair and its sweeps, mostly for the output's parity | 17 | Gathering; of it, first touches of scratch pages | 13; 6 |
| Reports | 9 | Storing others' runs | 10 |
| Applying the log | 7 | The output's parity | 7 |
| Sweeping for tags | 3 | Checking stored files; rewriting its list of seats | 3; 3 |
| The feed | About 1 | Copying local input for the worker | 3 |

The profiles cover the pauses between jobs too, which is when parity is made. The leader's network thread took three fifths as much again as its loop.

**A wrong guess:** that the feed filled the leader. Here it is 1%, and 4% in the storm. **And one about the kernel:** besides the tunnels, a tenth of all busy time goes on finding and zeroing fresh pages.
The storm had no change of leader, and was still four times calm, with two fifths of the cores idle.

## The Fleet, with a warm successor and no feed

**The question, written before the run:** what have the cheaper rows and bytes, the successor and the shelves gained beside 0.5.0 and a tuned Spark, calm and in faults?
Real storms have always been slower than the model's, and the network's cost shows only between machines.

Spark, 0.5.0 and two drafts ran one after another on the same 100 machines. Plain TCP cost 7.0 CPU s/GB, so **the limit was 3.7 s.** Every job that committed had the right answer, and no peer halted.

- **A** is 35cdbd89: an optimised leader, logged depots and homes, lists in place of the feed, pieces in batches, the quicker sort, and [holders that heal](healing-shelves.md).
- **B** is bff2d133 with healing switched off. It adds racing rebuilds and reduces that store without asking, and started from A's disks.

| Seconds, every run | 0.5.0 | A | B | Spark on Parquet |
|---|---|---|---|---|
| Cold | 40.0 | 46.6 | 47.8 | 62.4 |
| The second job | 27.9 | 27.1 | 27.1 | 71.5 |
| **Calm** | **27.2, 31.9, 29.0** | **24.8, 23.1, 22.6** | | **66.9** |
| The leader is killed | 32.8 | 28.8 | | |
| The leader is frozen, after the crash below had restarted 300 peers | | | 46.6 | |
| Storm 2 | 101.6 | **Cut off at 200** | 100.1 | |
| 30% crash, right after the storm had restarted most peers | | | 44.8 | |

**The calm gain is 1.26 times,** where the target is 2. **A cold job is a sixth slower than 0.5.0's,** which is not traced: its peers took 13.3 CPU s/GB against 11.2, and it made 13,000 connections against 7,000.
Storms have not gained, and 7.5% of B's maps ran again, against 1.3% of 0.5.0's. Each build's storm is scaled to its own calm time, so the drafts' peers left about a fifth faster.

A is 2.9 times as fast as Spark, which read the six parsed columns from Parquet, with a zstd shuffle into 400 partitions. With lz4, 200 partitions, 5 GB executors and no speculation, its first job took 97.8 s, and we stopped there.
That is two settings and no profile, and no quicker than it once was on CSV, so Spark has not had its due yet.

| The last calm job of each | 0.5.0 | A |
|---|---|---|
| Seconds; over the limit | 29.0; 7.9 | 22.6; 6.2 |
| Maps: half of the PCs, 90%, the last | The last at 20.7 | 13.6, 14.2, 14.4 |
| Reduces, likewise | Committed at 27.8 | 18.1, 19.5, 20.4 |
| Cores in the maps, %: workers, peers, kernel, stolen, idle | 22, 25, 20, 13, 20 | 23, 30, 25, 16, 6 |
| In the reduces | 16, 9, 11, 10, 54 | 37, 14, 16, 10, 22 |
| Slots in the maps, %: computing, sending, disk, waiting | Not measured | 22, 21, 0, 57 |
| Of that waiting: for the leader, a core, other tasks | | 0, 51, 4 |
| Slots in the reduces | | 38, 16, 0, 46 |
| Of that waiting | | 1, 20, 24 |
| Why the last three were last | | Slower PCs, and one with more work |
| The leader's thread in the maps, %: running, queued | 43, 24 | 26, 15 |
| Its ms for each map | 0.98 | 0.42 |
| CPU s/GB: workers, peers, whole machines | 5.6, 6.0, 16.7 | 5.2, 5.2, 15.1 |

### What stands in the way

1. **The cores' work: 15.1 s by itself.** No slot waits for the leader in a calm job now, and the cores are 6% idle in the maps. Workers and peers each got only a tenth cheaper, with flat profiles.
   Two times needs a third less work. The large cut that is left is a third of the traffic: gathered pieces as a run's third copy.
2. **Reduces take 6 s with a fifth of the cores idle, and the client ends 1.8 s after the commit.**
3. **A killed leader still costs 6 s, and a frozen one about 20,** which is not traced. After the kill, slots waited for it during a third of the maps' time, and its successor's thread waited for a core for 42% of it.
4. **Storms wait, with 30 to 47% of the cores idle.** B's maps were done at 53 s, and lost runs were made again until 94. The leader's thread was running or queued throughout, and repair copied 91 GB. The model gives 40 s for such a storm, so it can't guide this yet.

## The Fleet's faults, traced

**The question, written before the run:** why is a cold job twice a warm one, why does a frozen leader cost 20 s, and what do storms wait for while a third of the cores idle?
None of the three shows in the model or on one machine, and the last run kept no logs or profiles of them.

The build was a36e121e with a trace, and one peer in sixteen was profiled. 0.5.0 was not run on these machines. Then [two copies and gathered pieces](third-copy.md) ran on the same disks.

| Seconds; maps run again | Three whole copies | Two, and the pieces |
|---|---|---|
| Cold | 42.4 | 40.4 |
| Calm | 22.3, 20.2 | 23.5, 20.3 |
| 30% crash | 34.9; 44 | 32.9; 151 |
| Storm 2 | 84.6; 850 | 71.1; 847 |
| The leader is killed; frozen | 31.3; 35.8 | |
| Ten small jobs beside it, which take 2 s alone | 2.0 to 6.3 | |

**A wrong guess, which we had called the large cut that was left:** a third of the traffic is only 4% of the CPU. Peers pay for messages and wake-ups, not for bytes.
The traces are read in the entries on [the storm](a-real-storm.md), [lost leaders](cold-successors.md) and [the cold job](cold-fleet.md).

**A mishap that cost twelve minutes.** The profiler crashed one peer before its first greeting. It knew only the founder, which had been retired since, and these machines have no broadcast to find others by. The bed hadn't noticed, as it counted the founder among the thousand.

## Load, for the first time in this release

**The question, written before the run:** with 10 GB on each PC and disks of 100 MiB/s, has anything been gained on 0.5.0, and does the queue for syncs help or harm?
The model expects no gain: 61.6 s calm, and 90.3 with a crash of 30%. One machine can't cap forty disks and ports apart.

All ran on the same 40 machines, one build after another. **The limit is 38.8 s,** by disks; ports need 31.4, and cores 16.8. Every answer was right.

- **A** is 514cf2e8, and **B** is 107a5ead, whose maps read ahead.

| Seconds, every run | 0.5.0 | A without the queue | A | B |
|---|---|---|---|---|
| Cold | 101.5 | 91.5 | 78.9 | 75.4 |
| **Calm** | **91.2, 90.3** | 83.6 | 73.7, 70.7, 72.0, 76.1 | **69.4, 66.4** |
| Repair in a calm job, GB | 16 to 19 | 12 | 0 to 4 | 0 |
| 30% crash | 120.0 | | 100.8 | |

**The gain is 1.34 times,** where the target is 1.5, and the job takes 1.7 times the limit. The queue for syncs gave about 11 s, and B's changes 5. The model was 15% too quick for A.
Two more of A's runs changed nothing: 72.1 with peers that never pre-empt a worker, and 71.6 with `--live-copies 2`, which only spares renewals.

| The last calm job of each | 0.5.0 | B |
|---|---|---|
| Maps: half of the PCs, 90%, the last | The last at 73.2 | 46.9, 48.3, 49.3 |
| Reduces, likewise | Committed at 89.3 | 64.0, 64.5, 65.6 |
| Cores in the maps, %: workers, peers, kernel, disk, stolen, idle | 16, 17, 24, 12, 13, 18 | 20, 19, 35, 7, 12, 7 |
| In the reduces | 48, 10, 14, 0, 8, 20 | 48, 13, 22, 0, 10, 7 |
| Slots in the maps, %: computing, sending, disk, waiting | Not measured | 20, 26, 23, 30 |
| In the reduces | | 48, 16, 0, 35 |
| What they waited for | | A core, nearly always |
| Why the last three were last, in each phase | | Two had more work, and one was slower |

**What stands in the way is now the cores, and not the disks.** The machines spend 9.8 CPU s on each GB, which is 49 s of 80 cores before the eighth that the host takes. Their tunnels alone take a quarter of the cores in the maps, which a real PC's network card would not.
So overlapping the idle disks of the reduces with the maps could gain 8 s at most.

**A clustered table halves it.** At half the size, since a machine's disk can't hold both forms of 10 GB, raw files took 37.5, 36.0 and 41.0 s, and a table clustered by policy 18.6, 18.2 and 19.2, with the same answer.
Its shuffle was 6.7 GB against 24.0. Making the table took 268 s, with no caps.

## The Fleet, with longer leases and a storm's queues mended

**The question, written before the run:** do the cures that the traces suggested work on 1,000 real peers? And on Load, what do reading ahead and a clustered table gain?

Load's answers are above. The Fleet had new machines, with a limit of 3.7 s. **0.5.0 was not run on them,** so these figures can be set only roughly beside the earlier ones. Every answer was right, and debug logs were on.

| Seconds; maps run again | The traced run | 107a5ead | 6f8aed0a |
|---|---|---|---|
| Cold | 42.4 | **33.8** | 35.9 |
| Calm | 22.3, 20.2 | 20.6, 22.4, 19.2 | 22.1 |
| The machines' CPU s/GB in those | 15.3, 14.2 | 13.8, 13.6, 12.7 | 14.6 |
| The leader is killed | 31.3 | 27.2 | |
| The leader is frozen | 35.8 | **23.3** | |
| 30% crash | 34.9; 44 | 29.6; 175 | |
| Storm 2 | 84.6; 850 | 79.5; 1,106 | 85.8; 960 |
| Storm 1 | | 69.0; 135 | |
| Ten small jobs beside it; the big one | 2.0 to 6.3; 23.9 | 2.5 to 5.2; 24.6 | |

In the job of 19.2 s, half of the PCs had ended their maps at 11.4 s, 90% at 12.0 and the last at 12.6. For the reduces that was 15.2, 16.4 and 17.6.
In the maps, slots computed 23% of the time, sent for 21, and waited for a core for 48. In the reduces they computed for 39, and waited for other tasks for 26 and for a core for 18. The last had more work, or were slower.

**Cold jobs and lost leaders gained. Calm jobs hardly did, and storms not at all,** with more maps run again. [The storm's entry](a-real-storm.md#what-stands-in-the-way) says what stands in the way.

## The Office again

**The question, written before the run:** since the last Office run the leader has lost its feed and gained a compiler, and leases are longer. Is it still the limit on 4,000 peers, and what does its loss cost? The Fleet's cores fill before its leader does.

The build is 33668b18, on 200 four-core machines with 20 Gb/s between the floors. Plain TCP cost 8.5 CPU s/GB. Every answer was right, and no peer halted.

| Seconds, every run | 33668b18 | 0.5.0, afterwards |
|---|---|---|
| Cold | 49.7 | 55.2 |
| The second job | 28.8 | 48.9 |
| **Calm** | **27.3, 27.6, 26.3** | **43.9** |
| Default options: 10,471 maps | 26.7 | |
| The leader is killed | 29.8 | |
| 30% crash; 1,200 departures, and 423 maps run again | 28.2 | |

**The gain is 1.6 times,** where the target is 3, and the job takes 6.2 times the limit of 4.4 s. 0.5.0 had only one calm run: we gave the machines back during its second, and it may still have been getting quicker.

| The job of 27.6 s | Maps | Reduces |
|---|---|---|
| Half of the PCs, 90%, the last | 14.4, 15.6, 18.2 | 21.3, 22.8, 25.4 |
| Cores, %: workers, peers, kernel, stolen, idle | 21, 27, 21, 14, 16 | 34, 14, 13, 9, 30 |
| Slots, %: computing, sending, disk, waiting | 21, 35, 1, 43 | 33, 14, 0, 53 |
| Of that waiting: for the leader, a core, other tasks | 6, 26, 9 | 13, 14, 26 |
| Why the last three were last | Two were slower, and one waited | One each: slower, more work, waiting |
| The leader's thread, %: running, queued; its ms for each map | 49, 11; 0.25 | |

The leader is no longer the limit in the maps. **The cores' work takes 15 s, and the two tails 5.** The client's start, the sample and the commit take about 3 more.

**A killed leader now costs under 3 s, where it cost 18, and an exodus 1.03 times calm, where it cost 1.5.** Peers that leave give their cores to the rest, which flatters that.

## Two faults of the table itself

A change to repair shifted the simulator's random draws, and two tests of `job explain` failed that had passed by their seeds. Each was mended in the product.

- A PC twice as slow was reported as 1.42 times. The quartile of its last 15 tasks was too noisy, so it now keeps 64.
- Absent PCs were blamed for the whole of a job's last wait for slots, though a job of several waves would have had a last wave on more PCs too. That was a known bug, and is closed.

## The Fleet: Spark's settings, and a storm's designs side by side

**The questions, written before the run:** which settings make Spark quickest at this size, and what does it wait for? Which of the designs for storms gain on 1,000 real peers?
The model and one machine have both misjudged storms. The same machines then give this release's final figures beside 0.5.0, with 40 more for Load.

### Spark

| Seconds, on Parquet | Cold | Warm |
|---|---|---|
| 400 partitions, a zstd shuffle, plain output | 79.5 | 60.2 |
| Harder zstd, gzip output, eager speculation, larger fetches | 72.5 | 63.5, 79.3 |
| **800 partitions, lz4 output, a speculation multiplier of 3** | **69.5** | **55.3, 52.4** |

By its event log, a warm job's tasks use 3,200 CPU s, which is 16 s of these cores. Its maps take 15 to 19 s and its reduces 36, and those compute for only 30% of their time.
Its shuffle is 41 GB against our 24. If half crosses the trunk, that alone takes 16 s. **A wrong guess:** that packing harder would help. The shuffle did not shrink.

The storm's variants are in [their entry](renewing-ahead.md).

## The release: Fleet and Load

The Fleet ran 43073358, and Load 76a811d7's code, each after 0.5.0 on the same machines. Ours started from a draft's disks: the Fleet's had been through four storms, and Load's through a crash of 30%. 0.5.0's were freshly loaded.
The hosts took a sixth of the cores, and up to 49% of some machines'. Every answer was right, and no peer halted.

| Seconds; maps run again; GB of repair | Fleet, 0.5.0 | Fleet, 0.6.0 | Load, 0.5.0 | Load, 0.6.0 |
|---|---|---|---|---|
| Cold | 45.4 | 45.3 | 103.0 | 102.8 |
| The second job | 30.7 | 29.2 | | |
| **Calm** | **28.6, 31.8, 29.3** | **27.8, 25.0, 24.2** | **104.6, 106.0, 110.0** | **89.5, 85.9, 88.7** |
| The leader is killed; frozen | | 32.3; 34.6 | | |
| 30% crash | | 38.1; 37; 42 | 171.1; 1; 29 | |
| 30% sleep, soon after a storm | | 46.6; 88; 45 | | |
| Storm 1, with two changes of leader | | 84.9; 18; 111 | | |
| Storm 2 | | 57.8; 84; 113 | | |
| Storm 3 | | 55.3; 29; 119 | | |
| Ten small jobs beside it, which take 3 s alone | | 3.4 to 6.8 | | |

**The calm gains are 1.17 and 1.20 times.** Drafts had shown 1.26 and 1.34 on quieter machines. We can't say how much of that fall is the machines, the aged disks or the code. Cold jobs gained nothing.
The jobs that ran between the Fleet's faults took 23.6 to 33.8 s, so single runs of a fault say little. The storms met 785, 669 and 654 departures.

| | Fleet, calm | Fleet, storm 2 | Load, calm |
|---|---|---|---|
| Seconds; the limit; over it | 25.0; 3.7; 6.8 | 57.8 | 88.7; 38.8; 2.3 |
| Maps: half of the PCs, 90%, the last | 13.8, 15.1, 16.4 | 25.6, 35.8, 35.8 | 58.0, 62.2, 64.0 |
| Reduces, likewise | 20.2, 22.0, 23.4 | 48.8, 55.6, 56.3 | 86.3, 87.5, 87.7 |
| Cores in the maps, %: workers, peers, kernel, disk, stolen, idle | 22, 26, 23, 0, 18, 11 | 11, 34, 27, 0, 18, 9 | 17, 19, 28, 6, 18, 13 |
| In the reduces | 30, 13, 15, 0, 14, 28 | 11, 25, 19, 0, 16, 30 | 34, 15, 22, 0, 15, 14 |
| Slots in the maps, %: computing, sending, disk, waiting | 21, 21, 0, 58 | 10, 21, 0, 69 | 17, 30, 19, 34 |
| Of that waiting: for the leader, a core, other tasks, absent PCs | 0, 45, 11, 0 | 1, 23, 20, 22 | 3, 20, 10, 0 |
| Slots in the reduces | 30, 14, 0, 56 | 14, 35, 0, 51 | 37, 22, 1, 41 |
| Of that waiting | 9, 19, 27, 0 | 10, 9, 21, 9 | 1, 34, 6, 0 |
| Why the last three maps were last | Slower PCs | Waiting | Two had more work, one was slower |
| And the last reduces | One each: slower, more work, waiting | Waiting | Two waited, one had more work |
| The leader's thread in the maps, %: running, queued; its ms for each map | 26, 13; 0.47 | 38, 31; 1.48 | 12, 23; 5.9 |
| The same for 0.5.0 | 46, 37; 1.01 | | 11, 16; 6.7 |

### A regression that only Load showed

The first candidate, f136fd1a, took 107.1 and 111.4 s cold, 95.0, 101.7 and 96.1 calm, and 152.6 with a crash of 30%. Its reduces took 36 to 41 s, where 0.5.0's took 18 to 20.
Peers and the kernel used two fifths of the cores all through them. One PC took 3 GB at its port's speed, and its reduces fetched for 20 s.

[A rule for slow PCs](short-tails.md#a-slow-pcs-second-range) let one running reduce's progress rescale all of its home's waiting ranges. A home has two ranges on the Fleet, but eighteen on Load, so ranges kept moving and were gathered anew.
Without it the reduces take 24 to 25 s, and their fetching a quarter as long. **That is still 5 s more than 0.5.0's, which is not traced.** No test tells the two builds apart.

The rule had shown no gain, and was kept because it seemed harmless. It should have gone then.

### What stands in the way

1. **Calm jobs: the cores.** The Fleet's machines spend 15 CPU s on each GB, of which the rows' own work is about one. Load's spend 11, which is 56 s of its cores. No part of [the profile](last-cycles.md) is large.
2. **The Fleet's reduces** take 7 s with over a quarter of the cores idle, and end on slow machines.
3. **Departures: repair.** A storm copies 4.7 times the shuffle, and peers and the kernel take 61% of the cores in its maps. The fourth copy cut reruns from a tenth to under 1%.
   But a crash of 30% now copies 42 GB where a draft copied 14, and takes 1.5 times calm, which is no better than 0.5.0 did on other machines. Sleepers cost 0.5.0 nothing there, and cost us 14 s over the job before. That is one run, and not traced.
4. **A successor is starved of its machine's cores.** After a kill its thread is queued for half of the maps' time.

### The Office was not run again

We meant to ask whether the release holds on 4,000 peers, also in a storm. Tracing Load's regression took that time. So [its last table](#the-office-again) is of 33668b18, since when renewal, leases, the seats' warm-up and the job's end have changed.
