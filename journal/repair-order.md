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
[the manual's figures](../docs/office-model.md#results) don't show its share. What remains in `any`, from four days of a quarter-size office: 6.1 TB of rescues before the job, 3.9 of parity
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
