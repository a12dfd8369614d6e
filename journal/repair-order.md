# One order for repair, and what it leaves undone

## The problem

Fault seed 2,001,492 was still protecting outputs 120 s after its faults had ended, over a 200 Mb/s trunk. Such seeds had been meant to have 40 to
100 Mb/s, where 5 of 60 missed the limit. And the office model's `any` sent 17 TB a day in the background, against a target of 15.

## The narrow trunk

We expected that parity read too much across floors. A log of every order showed otherwise: of 506 MB that crossed, 22 were for parity. But the
trunk carried about 3 MB/s of repair's 11.5, in bursts a second apart. Copies and parity shared one line of the queue. Parity waits until its floor
has the copies, and a pass gave up after 24 objects that had to wait. So a pass seldom reached a copy.

| Change, each on top of the last | Seeds that miss the limit |
|---|---|
| Before | 5 of 60 at 40 to 100 Mb/s |
| Copies and parity have a line each, and the trash gets neither (not measured apart) | 2 of 120, all at 40 Mb/s |
| With three floors, the floor that has one copy gets the next, so a chunk crosses once. A chunk that is all on one floor may use the idle share of last copies | 0 of 200, at 40, 60 and 100 Mb/s |

In both of those two seeds the trunk's half share was full throughout. One had 260 MB to send one way, which is 113 s of it.

The queue is now a table. What an object needs picks the row, and how soon it will be read picks the column. That replaced a second need for outputs'
protection, a flag that put some objects in front, and an output's wait of up to an hour for a gap between jobs.

## The office's traffic

4,000 PCs, 60 TB, seed 601, in TB on a day from the tenth on.

| | `any` |
|---|---|
| Before | 16.2 to 17.5 |
| Covered last copies are rescued from one hour before the usual job until it has run, not from two hours before until an hour after. None of the trash or of outputs | 13.6 to 14.4 |

Then an output stopped getting two copies on each floor. It is written three times on its reducer's floor, so that took two more copies and a trim:
1.1 TB a night. Two on each floor serve the maps, and an output is seldom mapped. The coarse job moved to both floors in the same change, so
[the manual's figures](earlier-results.md#a-hundred-simulated-nights) don't show its share. What remains in `any`, from four days of a quarter-size office: 6.1 TB of rescues before the job, 3.9 of parity
and 1.1 of fourth copies for the output, and about 1.2 of the job's own rebuilds.

Still copied though nobody may read it: old history when the job reads only the newest (`sim --reads`), and map output whose reducers have all gathered it.

## Borrowed room

A copy that evens out the floors may pass the limit of six copies, since another is then trimmed. If a holder was away, nothing could be trimmed.
Now nothing is borrowed while a holder is away, and a store that is over its limit trims a chunk that has four copies present and more than it should in all.

## Three floors

Of 600 seeds with kept state, 3,000,356 and 3,000,390 were still building parity when their 120 s ended. Both had three floors and 40 Mb/s, and about 190 chunks
that each lay on one floor. A log of the orders showed two wastes.

- Of two floors that lacked a chunk, the one with the emptier disks got it, however long its link was booked. One floor received almost nothing.
- A floor with none of a group fetched all 8 chunks to build its 4 parity objects.

Each variant was switched on as the faults stopped, so that all met the same damage.

| Variant | Seconds until 3,000,356 is protected; 3,000,390 |
|---|---|
| Before | over 120; over 120 |
| The floor that has the group builds parity for those that lack it | over 120, with 29 chunks left in place of 5; not comparable |
| **A copy goes to a floor whose link is free, and a floor gets a sum for each parity object if that is quicker** | 104; 116 |

The first variant was a wrong guess. The builder had all it needed at once, so it sent parity to floors whose copies were still to come, and took the trunk from those copies.
On two floors it would have doubled an output's crossings. Sums cost a reading of the group for each object, so they are chosen by time and not by bytes: with a
20 Gb/s trunk one shared reading always wins. A group's terms now keep to one other floor, since each floor sends a sum of its own.

116 s was near the limit, and the next 160 seeds had one over it: 3,000,612, with 335 chunks. Its links' half share was booked for about 110 s of the 120, while the share for last copies
lay idle once the copies were made. Parity that only the trunk holds back may now borrow that too, one sum at a time, so that a last copy never waits long. Its last order then came
at 106 s. The three shares are all that repair has, so a seed with still more fresh output can miss the limit.

## In detail

### Repair

A holder is present, away or lost. Away copies are remembered, and count again when they return. A
peer that comes back with a new disk has lost its copies at once. Repair goes in this order. Within a row, what a running job reads
comes first, then [what is read by day](../docs/store.md#reading-by-day), then the rest.

| Need | What is done |
|---|---|
| A last present copy that parity can't rebuild; or only parity is left | copied on its own floor, or rebuilt |
| A map output's last present copy | copied on its own floor |
| What is read by day is nearly out of reach | copied on its own floor, or rebuilt |
| Fewer than three copies that aren't lost | copied, to even out the floors |
| A put's last present copy that parity can rebuild | copied on its own floor, when jobs are due and none is running |
| Extra copies, and then parity | built. An output's start at once; a large put's wait up to 30 s for running jobs, unless a peer is away |
| More present copies than it should have, and more than four | one is trimmed, unless it is map output |
| A copy that should move | copied between jobs, and then trimmed |

The trash keeps three copies and has its last ones rescued, but gets nothing more until it is restored. Jobs are due until one has run. After that
they are due from the hour before one that has a quarter of their work, until half of that hour's usual work is done.

So one peer's absence copies nothing. A damaged copy counts as lost. [`fsck`](../docs/commands.md#the-clusters-health) looks for them, and so does
each peer's scrubber, at 8 MB/s once it has had no task, and nothing else has used its disk, for 30 s. A leader that is new, or was
itself paused, repairs nothing for its first 2 s.

| Share of each port, uplink and floor's link | While a job runs | Otherwise |
|---|---|---|
| The first three needs | 30% | 30% |
| All others together | 20% | 50% |

The shares are of `port_bits_per_second` and `trunk_bits_per_second` in each peer's configuration,
or of what the trunk has been found to carry, if that is less.
Between jobs, extra copies and parity that cross floors may use both shares. A switch's uplink is taken to be ten times as fast as its ports. Two more limits apply to everything
but restoring a third copy. No repair is started that would take the disks past six copies' worth of the
data, away disks included; a last copy that parity covers is not rescued if that would take its own group
past 5.8. And while more than half the peers are away, last copies that are not in demand are rescued only up
to 1 GB for each peer present.

A peer that fails to take data twice running, while its sources are present, rests for 4 s, and then
twice as long after each failure, up to 30 s. While it rests it is the last choice for writes, reads and
repair, and gets no parity. `fsck` doesn't wait for an extra copy that only such a peer could take.

`repair_bytes` in `status` counts copies and rebuilds that made up for an absence or a loss. It
leaves out parity, extra copies and moves.

## Too slow for one seed

Of 10,336 seeds at `394bbb5`, in all four ranges, one failed: 2,000,542. Repair was still copying and building parity when its 120 s ended, with 84 of 150 objects
not yet fully protected. Nothing was lost. [The cause was the trash](bugs/repair_unfinished_on_narrow_trunk.md).
The slowest seeds after that had three floors, where [chunks crossed twice](bugs/copies_cross_twice_and_stall_on_three_floors.md).

## Finer rules and figures

[The manual](../docs/store.md) has the common case. Figures that name no release may be from one before 0.4.0.

Files are cut into chunks, which are copied to several PCs. The coordinator keeps the **catalogue**: the names, and who holds each chunk.

### Stated times

| What | Time |
|---|---|
| A peer that is away becomes lost | 3 days |
| [The trash](../docs/commands.md#rm-and-trash) keeps what was removed, and a name's last two replaced outputs | 3 days |
| An interrupted put can be resumed | 1 day after it was last heard from, unless the disks fill up |
| Job code is kept | 7 days after its last use |

These count only time in which the coordinator works. A wrong clock, or a week with the office dark, expires nothing.

### Names and owners

Paths start from the top of the store, with or without the first `/`. Names are case-sensitive. A
folder's files are read in the order of their whole paths, so `a.csv` comes before `a/z`.

| Limit | |
|---|---|
| A name | 255 bytes of UTF-8; no control characters; not `.` or `..` |
| A path | 4,096 bytes and 64 names |
| One put | 1,000,000 files |
| Peer names, over a cluster's life | 65,535 |

Files and folders are [private to their owner](../docs/sharing.md) until they are shared. Anyone can add to the top, and to folders that
0.1.0 made on the way.

A running job reserves its output's name, and those above and below it. Folders that it will have to make on the way are kept for its owner. An administrator may write in them, and what is written belongs to that owner.
Of two puts to one name, the first to commit wins. A name that differs from one in use only in how its accents are composed means that one.

### Memory

Every [seat](../docs/coordinator.md) keeps the catalogue in a heap of up to 2 GB. A put or a job that wouldn't fit is refused at once.
Allow 150 MB, 12 kB a PC, 100 bytes a chunk and 450 a file or folder, the trash included: 1.4 GB for 250 TB on 10,000 PCs, and 400 MB more for a job over all of it.
A file's [ranges and verdict](../docs/formats/schemas.md) take about 150 bytes more for claims. Its `--columns` take three times their length, and a running job about 1.5 kB for each map and 40 bytes for each of a map's counters; twice that with `--incremental`.
A job whose results turn out not to fit fails. After a very large change, the next may be refused for a few minutes, while the seats shorten their logs.
To raise the limit, set `DESKFARM_PEER_MEMORY=4g` in the service's environment on the PCs that may hold a seat, and restart their peers.

### Placement

A write is acknowledged when three peers have synced it, and is refused if three can't be had. Copies go to different machines, sites, floors and switches where they can,
in proportion to free space. The store learns which PCs are usually away when jobs run, and between jobs moves copies off those and off crowded disks.
[The journal](habits.md#in-detail) has the rules.

### Full disks

Parity and extra copies go only to disks with 15% of their room free, and a disk under 10% gives them up. `fsck` counts those chunks as unprotected until there is room again.
If that is not enough, a put is refused, and a job waits and says why. An interrupted put that has been silent for 30 s is then given up too, and can't be resumed.

### Parity and extra copies

After a commit, a put or an output gets more copies in the background, and **parity**, from which a chunk is rebuilt when none of its holders is present.

| Peers, present or away | Copies | Parity | On disk |
|---|---|---|---|
| 3 to 6 | one on each peer, 5 at most | none | 3 to 5 |
| 7 to 11 | 4 | 6 to 10 objects for 4 to 7 chunks | 5.5 |
| 12 to 23 | 4 | 12 for 8 | 5.5 |
| 24 to 63 | 4 | 18 for 12 | 5.5 |
| 64 or more | 4 | 32 for 32 | 5 |

A put's four copies lie two on each of two floors, or [in several sites](../docs/places.md#where-data-goes). A put of one chunk gets five, and job code six. Until parity is built, and while it is rebuilt because the cluster
has grown or part of a put was deleted, chunks have only their copies.

With 7 of 12 or 14 of 24 peers away, none of 1,000 random draws left a chunk of 360 or 720 unreadable. With 9 of 12 or 18 of 24, most did, and a job then
waits. [The journal](parity.md) has the method.

#### Less disk

Under `disk_copies=4.25`, a chunk has three copies and one parity object, and the trash only copies. That is the default [where PCs are woken](../docs/policy.md#waking-pcs).
Stored data gives up its fourth copy, and gets it back if the limit is raised. Last copies and the newest outputs may pass the limit, and a put of one chunk keeps five. Below 64 peers, new data also gets less parity.

These are 20 simulated nights each, all on time, of `sim --peers 500 --data 7.5TB --trunk-gbit 2.5`.

| | The history on disk | Median minutes: `--office same` | `any` |
|---|---|---|---|
| Default | 5.0 | 6.0 | 5.8 |
| `--wake` | 4.0 | 6.0 | 6.3 |
| `--disk-copies 4.25` | 4.0 | 7.0 | 12.9 |

In the last row, [up to one night in twenty](less-disk.md) would wait for the morning at 60 TB.

### Repair

A holder is present, away or lost. Away copies count again when they return, so one peer's absence copies no file. A copy that is damaged or unreadable, or whose peer comes back with
a new disk, is lost at once. It is [kept aside](../docs/formats/objects.md#on-a-peers-disk) in case the fault passes. [`fsck`](../docs/commands.md#the-clusters-health) looks for damage, and so does each idle peer, at 8 MB/s.
Between jobs the leader also has [each chunk's copies compared](../docs/formats/objects.md#on-a-peers-disk), and parity checked against its chunks, at 1 MB/s for each disk.

| Repair, in this order | Its share of each link, while a job runs | Otherwise |
|---|---|---|
| Last copies that parity can't replace, and what is read by day | 30% | 30% |
| Third copies, [a running job's output](../docs/scheduling.md#lost-output), a second site, other last copies, extra copies, parity, trimming and moves | 20% | 50% |

The shares are of [each link's rate](../docs/places.md#links). Between jobs, extra copies and parity that cross floors or sites may use both.
A copy keeps the pace at which it began, if a job starts or ends meanwhile. So repair takes as long as its bytes need: 450 MB from one floor need two minutes of a 40 Mb/s trunk.
From the hour before the usual job, a chunk with one copy present gets another, on the floor that lacks it if the trunk can take it within 30 s.
Only a third copy or the rescue of a last one may take the disks past six copies' worth of the data. Job code is counted apart.
`repair_bytes` in `status` leaves out parity, extra copies and moves. [The journal](repair-order.md#in-detail) has the full order.

### Reading by day

When over two thirds of the PCs are in use, copies and parity no longer cover everything. Repair then keeps these in reach, in this order:

| What | Stored bytes for each PC of the office | For 4,000 PCs |
|---|---|---|
| Job code | all | |
| The newest outputs | 600 MB | 2.4 TB |
| What clients have read most recently | 100 MB | 0.4 TB |
| The newest puts | 100 MB | 0.4 TB |

That costs about one more copy of them, until the PCs return. It [can still miss](mornings.md), in perhaps one morning of 50 if everyone arrives within a minute.

`bench/morning --gb 1.2 --chunk-size 4MB` has a random 48 of 64 local peers leave over 60 s. In three mornings on a loaded machine, the last output was then read in 2.0 to 2.6 s,
a new job took 2.4 to 2.6 s, and all 308 chunks of the history were in reach.

### A PC that can't be called

Behind a firewall or a VPN, a PC may reach the leader although nobody can reach it. So a seat dials each PC before it is let in, again every 20 s (200 s at 4,000 PCs), and whenever a transfer with it fails.
If three fail, from as many floors as have seats, the PC is **uncallable**:

- It gets no tasks and no copies, and a standby takes its seat. Its own log says what to check, and `status` and `peer list` name it.
- The copies that it has don't count, in `fsck` or anywhere else, and repair replaces them at once. A chunk that has no other copy, and can't be rebuilt, waits for it.
- It is dialled again for as long as it runs. Once it answers, its copies count again.

### One ill PC

A PC may send heartbeats and yet be hung, slow or firewalled. Transfers then turn to another peer, after 0.75 s, or up to 15 s during a long job. With five or more peers present,
one that two others report gets no tasks and is the last choice for data, for 10 to 320 s. The leader's log names it.

Seconds to get, run a job on and put 200 MB, on ten local peers with 1 Gb/s ports. The machine's load was 60 to 120, which hides small losses.

| One PC | Before it fell ill | The worse of two rounds after |
|---|---|---|
| Has a 10 Mb/s port | 4.5, 2.4, 4.3 | 3.6, 3.4, 4.7 |
| Takes no connections | 5.1, 4.1, 6.6 | 5.8, 4.8, 6.0 |
| Makes none | 4.3, 3.6, 5.2 | 4.1, 3.8, 5.2 |
| Has a frozen file system | 3.0, 2.0, 3.5 | 3.0, 2.8, 3.7 |

### Deleting

A copy is deleted only on a logged order, and a surplus one, or parity, only after the copies that stand in for it have been read and found sound. Present peers free purged data within seconds, and absent
ones when they return. What a lost history may have committed is [deleted only on request](../docs/recovery.md#files-that-the-catalogue-lost).
