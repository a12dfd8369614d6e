# Keeping slow disks full

## The problem

On the Load bed over 200 maps queued to store, for up to 30 s, while the median disk wrote at two thirds of its cap. The guess was that disks
stood idle between syncs. **They were busy with writes that nobody wanted.**

Twelve local peers had their writes capped at 5 MB/s each. The risk job on 1.8 GB should take their disks 12 s. It took 77 and 82 s, and each disk wrote for about 50.
A smaller job's logs showed why. Its 48 maps left a holder 80 times as "far slower than other peers", and left their own disk 38 times.

A writer [judges a holder](gray-failures.md) by how long it is kept waiting, and couldn't tell a queue from an illness. Every write was synced as soon as it had arrived, so a write
that was given up was still written, and then written again elsewhere. That lengthened the queues, which made more writers leave. Their complaints also had healthy peers avoided, and once the leader replaced.

## What was built

- **A disk takes two syncs at a time,** or up to 8 MB. The others wait in the page cache, smaller ones first, and those under 256 kB don't wait.
- **A write whose writer has left is dropped from the queue,** so leaving costs the disk nothing.
- **A holder excuses the wait** for each tenth of a second in which its disk is keeping up with 5 MB/s, as a relay already did for the next holder. A disk that is slower, or hung, excuses nothing and is left as before.
- **An excuse counts as the attempt's progress,** so the leader starts no backup for a map that is only standing in line.

Writers still choose among their depots by the whole wait, so a long queue gets fewer new runs.

## What it gained

The bed is Load in miniature: 13 real peers, 256 maps with runs of 630 kB, and disks of 1.75 MB/s, so a run takes a disk 0.36 s, as on Load.
Every size in the rules was scaled down alike, by 57. Ports were not capped. The disks' limit is about 28 s. These are single runs on a busy machine.

| | Syncs at once, as before | The queue, with excuses | Those counted as progress |
|---|--:|--:|--:|
| The job, s | 60.5 | 35.7 | **32.3** |
| Maps done, s | 54.8 | 30.1 | 27.9 |
| Each disk's writing, s | 34 to 52 | 29 to 34 | 22 to 34 |
| Writes that left a holder; their own disk | 221; 28 | 0; 0 | 0; 2 |
| Backups | 36 | 122 | 0 |

With the queue the disks wrote at their cap through most of the maps. The last run is of a later build, with other changes too. The first run also lost its leader for 19 s. The peers shared one file system, in which a capped
write can hold up another peer's, so the bed may overstate the old collapse.

## On Load itself

The same 40 machines ran one build with the queue and without it.

| | With | Without |
|---|---|---|
| Cold, s | 78.9 | 91.5 |
| Calm, s | 73.7, 70.7, 76.1, 72.0 | 83.6, with a change of leader |
| Repair in a calm job, GB | 0 to 4.4 | 12 |

So the queue gains about 12 s. **But the cores are then the limit, and not the disks.** The job takes 9.9 CPU s/GB, which is 50 s on 80 cores, and the host takes 9 s more. The disks need 39.

| Seconds into a job of 70.7 | The cores, % | |
|---|---|---|
| 3 to 21 | 93 busy or stolen | Workers run ahead, until each slot has three maps under way |
| 21 to 48 | 9 to 29 idle, mostly waiting for the disk | A store takes 6.4 s on average, where a disk needs 0.4 |
| 48 to 54 | 23, and then 69, idle | The last stores drain |
| 54 to 69 | 90 to 99 busy, after the start | Reduces. Disks and ports are idle |

On one machine the tunnel had 25% of the samples, the network thread 14, the threads of streams 18 and the worker 19. Nearly half of those 18 went on fresh pages for the file cache, at about 3 s a GB.
That is twenty times what zeroing costs, so we take it for the host's work. Dropping runs from the cache once they are gathered would recycle pages there, but on a real PC it would only send late readers to the disk. It was not built.

Overlapping the phases can't gain much while the cores are full in both. With no idle core at all the job would take 58 s.

## Reading input ahead

A worker read each column of each chunk at the moment that it needed it: about 17 reads for a chunk, one after another, each behind whatever the disk was writing.

| Option | Verdict |
|---|---|
| The peer reads a queued map's chunks | Portable, but it doesn't know the job's columns. It would read 100% for 58, and a whole map at once |
| A thread in the worker | Portable too. But a task that leaves a thread running costs its worker, and a hermetic task's thread would keep that task's limits |
| **The worker tells the system what it will read** | No thread. It learns the columns from the job's first chunk, and keeps six chunks ahead. A sample reads nothing to its end, and so fetches nothing. Linux only |

Four real peers mapped 2 GB in 8 maps, with their cache emptied and their reads capped at 120 MB/s in all. The builds took turns on a busy machine.

| | Before | After |
|---|---|---|
| Maps done, s | 4.4, 4.3, 4.2 | 3.8, 3.6, 3.8 |
| Slots' seconds in the maps | 12.4, 12.1, 12.3 | 9.7, 9.8, 10.7 |
| MB read | 300 to 303 | 343 to 349 |

The extra bytes were files' first chunks, which begin with a frame of text and were fetched whole. That was mended afterwards. On Load a build with it, and with other changes, took 69.4 s where the earlier one took 72. That is one run.

## What failed

- **Two beds that measured nothing.** Local peers know that they share cores, so on four cores only two of them ran maps. Their own copies made two disks twice as busy as the rest,
  and we looked for the cause in the depots' lists. There the queue gained nothing: 59.6 s against 56.4.
- **Excusing a writer's own queue.** That bed did show that a writer whose own disk is far behind its depots' should leave it. That now costs only one more copy across the network.
- **The queue alone brought on backups.** Writes that shared the disk had all ended together. In a queue some end early, and the rest looked late.

## Not built

| Option | Why not |
|---|---|
| A holder refuses a write before its bytes are sent | With the disks full and even there is nothing left for it to gain |
| Syncing every few megabytes as they arrive | It ties a chain to its slowest disk. The next sync in the queue already keeps the disk busy |
| A limit on a PC's maps that wait to be stored | It would keep fewer finished maps at risk, and less in the page cache, but no disk would write sooner |
