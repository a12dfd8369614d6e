# Cheaper dealing, and what else holds the night up

## The problem

With [its leader charged](honest-night.md), the modelled night of 4,000 PCs and 60 TB took 530 s, where the roofline is 245. The leader's thread was full from the submit to the commit, and slots had no task for 43% of the maps.
We sampled the leader's stack every 500,000 counted steps. Over half of its time went on single splits, of which it deals about 4.8 million, since most are mapped on both floors.

| % of the thread | What | Change |
|---|---|---|
| 12 | Decoding and checking a chunk's whole row, six times for each split dealt | Once for its order and once for its win. Its object and size are read unchecked where they only choose a PC |
| 8 | Looking through all of a peer's splits for each map | Plain arrays, and no table of kinds |
| 6 to 16 | Searches of 20,000 splits that kept 1,000 of a kind, and were soon repeated | They keep all |
| 4 | Looking a split's holders up a second time | Once |
| 5, at first | Thousands of first maps each reported 21,000 sizes | 32 do, and then one in 21 |
| 58, at the end | Checking all 140,000 chunks of the output in every tick, while the commit waited for tags | Every 10 s, and before it acts |

## What each step gave

One night each, with seed 1. Each row has those above it.

| | Maps end at | Reduces end at | Commit |
|---|---|---|---|
| Before | 423 | 493 | 530 |
| All but the first row, with a cache of decoded rows; [balanced homes](short-tails.md) | 345 | 421 | **431** |
| Unchecked reads in place of the cache | About 358 | | |
| With a cache of sizes again; no feed; steps of 1.4 ns; orders that say where to store | 99% at 300, and the last at 335 | 415 | **421** |

The third row was a step back: a size is asked for four times, and finding its file cost as much as the row had. The last row's price of a step is that of a leader with both compilers, which leaders now have. So part of its gain is the compiler's.

**The target of 330 s is missed.** The leader is now 80% busy over the night, and in mid-phase the switches' uplinks are 93 to 96% full and the trunk 90%. A quarter of the office, whose leader has time to spare, took 333 s.

## What stands in the way

1. **The maps' tail, 35 s.** About ten maps of 5 GB were begun before 222 s, waited and computed, and then stored for 70 to 80 s. One band's reduces waited for them, while all else was idle. A store that keeps moving gets no backup.
2. **Long reduces are bound too early.** One that is fetching doesn't count as needing its slot, so each slot is given five, and 11,000 were queued. Then no range can move, and the cores were half idle for the last 30 s. Two for each slot should do.
3. In that run the last five reduces each waited 15 s for a PC that their orders had named a minute before. So only reduces of under 5 s now get such advice. The night was not played again.
4. The first minute maps 8%, where later ones map 20 to 25%. The leader is full then, with the first survey and with recipes.

Exoduses and waking were not played again.

## A second large job

It used to end the first one's leases. Now it overtakes them, as a small job does. With the small jobs' limit of half the slots it got only 24% of the maps, since a task that waits for its slot counted as having one.
With twice that it gets about every other turn. That is fair to one equal, so with two, or with long maps, leases still end.

## Small jobs

The model was patched to submit jobs of 200 MB in a row beside the Fleet's. They took 2.2 to 3.8 s, and 1.0 s at its very end. The large job took 25.0 s, where a later build took 22.8 alone. **The target of 3 s is still missed,** in one of six.
None waited for the leader: maps were dealt within 0.2 s. The slowest waited 1.4 s in each phase behind the large job's reduces.

**One PC for the whole job was not built.** On those full cores a task computes about three times as slowly as alone, so 200 MB would take over 2 s after 0.5 s of fetching, and would still wait for a slot.
