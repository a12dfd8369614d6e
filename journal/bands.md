# A band of the keys for each floor

## Problem

On [the Desks bed](desks-bed.md), with 19 of 64 PCs gone, release 0.1.0 took 412 s for 384 GB. It [kept the job to one floor](floors.md), so
the other floor's cores and disks idled. All that this floor lacked had to cross in one direction: 8.5 GB went one way and 0.5 GB the other, and the
trunk was busy last, when it should have been busy first. At 60 TB its scheduler also made up to 196,000 maps, and knew where too few of its splits were.

## Options

All on the same 64 machines, in the Evening, one run each, with right answers. The new builds had [two copies on each floor](two-copies-a-floor.md).

| Design | Commit | Seconds | Maps done | GB across, each way | Written per byte of shuffle |
|---|---|---|---|---|---|
| One floor | `ebe29b8` | 412 | 321 | 0.5, 8.5 | 5.09 |
| Bands; each split is mapped once, at the best shares | `3d580a5`, where the risk job's `PureMap` was not yet passed on | 231 | 174 | 3.9, 6.3 | 4.32 |
| Bands; both floors map what both hold | `0faded4` | 150 | 108 | 2.8, 2.5 | 4.21 |
| The same, with the three changes under "The disks" | `fae5716` | 128 | 103 | 3.3, 3.0 | 4.11 |

Mapping twice gains 1.54 times by itself, so it stays. Mapping once stays too, since it is what an impure map gets.
The step from 412 to 231 s is of three things together: bands, pacing, and the fourth copy, which cut what a floor lacks from 22 and 15% to 11 and 5%.
By the bed's roofline the fourth copy alone is worth 135 against 87 s.

## No switch between the two

The first plan was to choose once or twice for each job, from a cost model. That needs the speed of the map, and the only early measure of it comes
from cold workers, which are up to ten times too slow. So the choice is made for each map. Output that must cross goes first. Other output crosses
only while the trunk would still finish before the slots do, and otherwise the floor maps its own band. With a wide trunk every split is then mapped once,
and with a narrow one nearly every split twice, and no rate needs to be known beforehand.

The floors' shares do have to be fixed before the first map. They come from a model with fixed, optimistic rates. That errs toward one floor
for a slow job, which costs little, as the other floor still maps for it. An error the other way has no bound.

## The ledger

A map's name gains a mask of bands, and each band is tiled separately. Two maps that cover different bands of a split are safe together only if the split
emitted the same records in both. So each reports a hash for each split, over all bands, and the second wins only if they agree.

| On a difference | Verdict |
|---|---|
| Fail the job | One flipped bit among 4,000 PCs would cost the night |
| Map everything again, once | The same, at half the price |
| Throw both results out; map once for good after a second difference between other PCs, or after 16 | Chosen. A bad PC is a party to all its differences, and an impure map soon has two with no party in common |

No PC is blamed for a difference, since a job's code can cause one.

A lost map still runs again whole, under its old name. Putting out only the lost band would have given better locality, but its splits would
then be grouped differently, the band's digest would change, and every finished reduce would be void.

## The disks

**A wrong guess:** that with the trunk relieved, cores would be the limit. In the 150-second run the workers used a third of them. Each floor's reads
and writes added up to 100 MB/s for each PC throughout, so the cap is on their sum, as a real disk's is. 432 GB passed through 45 disks, which takes 96 s.

| Seen | Change | Afterwards |
|---|---|---|
| The floor that lacked less got the larger band, and worked alone for the maps' last 25 s | Shares count the disks too | The floors' maps end within about 15 s of each other |
| Reduces read 600 MB/s on a floor: the input had pushed the gathered pieces out of the page cache | A job that has read a sixteenth of the PC's memory drops its input from the cache | They read under 55 MB/s |
| Reduces took up to 13 s, and the last 20 s used a tenth of the cores | Up to eight waves of reduces, not three | The longest takes 7 s |

They were timed together, and gained 22 s. Maps ended 4 s sooner, and the reduces took 24 s, not 42. The third column shows each one's own effect.

## The last runs

`d0213ab` has [a cheaper engine](engine-cycles.md), and the Evening took 110, 108 and 116 s, with the maps done at 89. Workers' CPU fell from 8.4 to 7.2 s/GB and peers' from 4.8 to 3.7.
The store had been loaded again, and those changes were not timed one by one. The night's shape went from 153 to 134 s. In the first of those runs the trunk
had idled for 50 s, since its long maps held every slot before any that crossed was started. The release's second Evening changed its leader, and had not finished its maps at 560 s.

Two later changes to the scheduler have not run on this bed: fewer optional crossings while workers are cold, and the one below.

**When to rebuild.** A floor rebuilt what it lacked only if the trunk needed longer for it than the trunk's horizon, and that horizon grows with the time of the running maps.
So slow maps on the other floor made a floor less willing to stop waiting for them. The scenario for this failed for 5 of its first 36 seeds, and had passed by luck.
Adding the whole time of a map to the wait was rejected untimed: with maps of 10 to 45 s nearly every idle slot would rebuild, at eight times the reads. Only the time by which
running maps exceed the usual one is added, which changes nothing where the floors are alike. All 36 seeds then pass.

## When the trunk became the limit again

[Reading only the job's columns](tables.md) and [gathering in memory](peer-cycles.md#gathered-pieces-in-memory) cut the disks' load from 410 to 290 GB. Once [the false alarms](false-alarms.md) were cured,
the Evening took 108.7 s. The disks were done after 66 s, the trunk to the weaker floor after 90, and that floor then reduced alone.

| The shares' model | Simulated, s | Real, s |
|---|---|---|
| A map reads all that is stored; a run is written four times; only output crosses | 90.9 | 108.7 |
| It reads 60% of that; three times | 94.6 | |
| **It reads 80%; three times while the pieces fit in memory; and half of the rebuilds cross** (`77e8e0d`) | | 94.0 |

The simulator preferred the old constants, because its disks were slower than the real ones. The third row was worked out by hand from the real timeline, which promised 89 s.

What is left: the trunk carries a third of its speed in the first 10 s, while workers are cold. Three copies of the runs are half of the disks' load. Rebuilding the 0.6% of chunks that nobody has reads 32 blocks for each, which is about 18 GB.

## A switch with two PCs

A simulated night of 100 PCs took 882 s against a roofline of 282, with every resource nearly idle. It looked like the trunk's pacing, and wasn't. Each floor had 48 PCs on one switch and two on another.
Every run wants a copy on a second switch, so those two disks took a third of all writes. The switch now counts only while a PC is less than 500 MB ahead of its floor (`af43483`). The night
then took 349 s, on a build that also had other changes to the scheduler. The office of 4,000 has full switches, which is why no earlier night showed it.

## Where bands lose

On 640 peers that share 128 cores, with a trunk ten times as wide, calm jobs took (cold; warm):

| Build | Seconds | Maps done, warm | Maps |
|---|---|---|---|
| `ebe29b8` | 67.0; 45.7, 42.4 | 29.3, 28.9 | 5,820 |
| `fae5716` | 68.0; 47.5, 49.4 | 35.5, 39.0 | 6,630 to 6,740 |
| `72f9376`, which no longer warms workers up during the load | 77.5; 48.2 | | 6,860 when cold |

The maps end later, and what follows them is shorter. No profile was taken, so these causes are counted and not measured. A run for another floor takes three hops and
not two. Each map stores two objects of 1.5 MB in place of one. And about a sixth of the splits were mapped twice, because 640 slots look like more computing than 128 cores are.
So a job now has one band on all floors where the trunk would carry its share of the shuffle in the time that the disks need anyway (`3f3104e`). Disks are counted by machines and not by peers, and an
unknown trunk still gets bands. On 320 peers, one warm job took 33.5 s with one band and 2,912 maps, and the next 42.6 s with two and 5,289.

## Jobs of the first release

Its log holds commands, and its ranges were chosen while records were applied. `LegacyRanges` replays that, so that a commit that is only in
the log still happens. A job that was still running was at first failed with a message. The test of the release's disks expects it to finish, so it now starts
its maps again. Keeping its map outputs would need a reader for pieces without checks, and for maps with ranges of their own.
