# Making the next night quick

## Problem

With [kept state](kept-state.md), the full-size Night's next night took 208 s, where a full run takes 540 and the target is a fifth of that.

## The roofline

The model's prices were guesses, so they were measured first: CPU seconds of one warm thread, on 1 GB of claims in 100 maps.

| | Map | Reduce | Fold | Reduce the base, with 1% new rows |
|---|---|---|---|---|
| Generated keys | 1.6 | 1.15 | 1.55 | 0.44, of which 39% writes the output |
| All rows under one key | | 0.86 | 1.55 | 0.18 |

So the busiest key costs a fifth of what it did, not 0.4, and a fold 1.35 reduces, not 1. The model also took all pieces to be of one size, which made the base too small and the
roofline 108 s. **It is 37 s**, the busiest key's. The disks need 22 s, most of it for the output's three copies. On Desks at 192 GB it is 4 s against 43.
On one machine the workers' CPU allows 6 times a full run, and puts a first run at 1.3 of one before the peers' share, which is the same for both.

Writing the base without sorting it again would save about an eighth of a fold, and merging the base without sorting 11% of the next night's reduce. Both were [built later](who-sorts.md), the second only for batches with no new row.

## Steps

One seed, 4,000 PCs, 2,239 present. Every row starts from the same saved evening and state. The first differs from the 208 s by the new prices too.

| Change | Maps done | Committed |
|---|---|---|
| Maps are sized by what is new; a kept run with no holder present is rebuilt from parity, and not mapped again | 18 s | 149 s |
| A range's home goes by all its runs, and every reduce starts during the maps, to fetch its base | 27 s | 130 s |
| Instead, only large ranges start early, and those that their floor has | 25 s | 119 s |
| Instead, only those that are large, far away, to be rebuilt, or all on the home's disk | 23 s | 117 s |
| The same, once the scheduler also shrank every job's last maps, which makes 1,472 of them | 17 s | **125 s** |

From the second row on, the model gives a range's runs one holder in common, as the PC that folded them is.

- **Sizes.** The least size of a map was 1/11,000 of the history, which is a ninth of a day. One split to a map would be quickest, but its run is then gathered on 26 nights. A day had about 650 in the first four rows.
- **A full run's recent puts** went into thousands of maps of a few splits, since a PC holds few of any one day. They now go last, and are filled up from neighbours. At 500 PCs that left 3,006 kept maps, from 6,981.
- **Who rebuilds.** A thousand gatherers could each add up their own pieces, at eight reads for one. Mapping the splits afresh in small maps is quick, but gives runs with other digests, and so voids the band's
  finished reduces. One peer rebuilds the object, and the feed then lists it as any new copy.
- **The leader.** Half of the commit went on pinning 2.7 million chunks of input, which destroying the old state set off. Much of the submit went on looking up each split of the base.

**A wrong guess:** that starting every reduce early could only help. The fetches took the trunk and the disks from the maps.

The run that made the state took 678 s, or 1.26 full runs.
In the coarse office model, 80 nights with kept state took a median of 129 s, and 246 at worst, after a first of 720. Without it, 95 took 567. Neither run was played to 100.

## What is left

- The last ranges are those that the home must rebuild, or fetch 2.3 GB for with some runs across the trunk. They took 40 to 100 s to fetch, while the three busiest keys whose runs weren't at home then needed 50 more.
  Giving a range's runs the same holders, or restoring a large range's runs on its home's floor before the evening, would be next.
- The model flatters it in two ways. Connections cost nothing, though each gatherer reads kept runs from about a thousand holders. And the state is given the history's spread of copies, while repair rescues
  a put's last copy before a job, and not a state's. It is harsh in one: the PC that folded a range is away as often as any other.
- The leader's longest action was still 1.1 to 1.4 s, on a machine at a load of 80 or more.

## What it gained at the end

| Command | Bed | Result | Target |
|---|---|---|---|
| `bench/nights --gb 0.2 --peers 8 --slots 1` | Thirty nights of changes, departures and failovers | Every answer was DuckDB's | |
| `bench/next-night --gb 0.2 --peers 3 --slots 1 --nights 2` | 1% new rows, warm, on a busy machine | 0.32 s; a full run 0.65 s; Spark with a table of claims 2.8 s | 2.5 times, at 8 GB: **not run** |
| [Desks](earlier-results.md#desks) | 384 GB on 64 machines, in the Evening | 8.7 times as fast as a full run; the first run takes 1.17 of one | 3; 1.3 |
| `deskfarm sim --full-size --incremental` | 4,000 PCs and 60 TB, one seed, in release 0.3.0 | 125 s, **4.3 times** as fast as a full run; the first run takes 1.26 of one | 5; 1.3 |
| `deskfarm sim --incremental` | The office model, stopped after 80 nights | A median of 129 s, and 246 at worst; 567 without it | |

## A company's next night

Single simulated nights of a twentieth of the campus, woken ahead. Its roofline is 59 s, and the target 180.

| Each row has those above it | 90% of the PCs had finished | Commit |
|---|---|---|
| Before | 245 s | 281 s |
| Runs with no holder present are rebuilt in the 110 s before the job is due | 195 s | 217 s |
| A range goes to a holder that has room for its output | 154 s | **171 s** |

- Rebuilding read 1.35 TB in the job, where the base and the output's copies are 1.0 together. Two of the three buildings are still in use at 18:00, so waking doesn't bring those holders.
  **The work is moved, not saved.** Copying each run beforehand would be 32 times cheaper, but the store knows a PC's habits only by the hour, and the second building looks present. A job that isn't punctual gains nothing.
- The third building's twenty desktops are full, and hold much of the base. They got 15% of the ranges, and each output then took 50 s to leave the building. Its link was the limit of the whole night.
- The whole company's next night was not played.
