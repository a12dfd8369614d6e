# Depots on machines of unequal speed

## Problem

On 1,000 peers the cores were full for 18 s of the maps, and then under half full for 7 s while the last runs were stored.

**The first guess was wrong:** that some machines had too many depots. Each had one to three, and a pair could be given 28% more than the mean.
So each machine got one depot, which also halves the gatherers' reads, and pairs were held within 5% of each other.

The next run logged every attempt. The median run was stored in 0.3 s throughout, but the 99th percentile grew steadily from 0.7 s to 5.9. Single writers went from 0.1 s to 5 s in one step,
which fits a move to another pair. The machines differ in speed by up to two times. A slow pair holds its writers back, so it has been given least, and so it was sent more.

## Options

| Option | Verdict |
|---|---|
| Equal bytes | The above. Back to a leeway of half |
| Writers report how long their writes take | Not built. It needs a new field, and a writer that is stuck reports nothing |
| The fewest outputs under way | Not built. The same count is a longer wait on a slower machine |
| **The age of a pair's oldest output that has not won** | The leader knows it already. Over twice the median and 0.3 s, its writers leave |

Writers thus also leave a depot that has fallen asleep after about a second, before anyone suspects it.

## Connections in a storm

The same logs showed 1,000 new connections a second from the first seconds of a storm, in a job that sent output across. Two causes were found by reading, and not measured apart.

- A run for another floor took any peer there as its first holder, which then chose its depots: up to two new connections for 1.5 MB. A writer now keeps its first holder.
- A retry or a backup whose floor lacked its chunk rebuilt it there, from 32 peers, to spare an idle trunk 5 MB. It now reads across unless that would take a quarter of a second.

## Afterwards

On the next Fleet run calm maps ended at 13.9 to 14.5 s, against 15.9 at best before, on other machines and with other changes, so this one's share is not known.
The 99th percentile no longer grows to the end: it was 3.3 to 3.8 s in the last three seconds. But the median rose from 0.3 to 1.3 s, and the maps' rate still tails off over 2 s.

## A new pair drew every writer

In [a storm](fleet-runs.md), 100 writes at once waited 8 to 12 s at one pair, while the machines were a third idle. A pair that replaces a lost one has been given nothing, so every other was over one and a half times its load, and all writers moved to it.
Those two peers also held up half of all rebuilds, each of which needs 32. A new or mended pair now counts as having nearly the median load.
Forgetting old bytes would do the same, but would also change the calm job, which is balanced by them.
