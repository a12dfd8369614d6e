# A small job beside a large one

## The problem

On the Fleet a 200 MB job took 1.2 s alone, and up to 11.3 s [beside the 200 GB job](fleet-runs.md). That run kept no logs of its tasks. But laid end to end, its ten times show that the slow ones began with the large job, and ended with its maps.
The model of the Fleet did the same when it was patched to submit small jobs in a row: 15.6 s during the maps, and 1.6 s afterwards.

**A wrong guess:** that it waited for slots. It had them after 10 to 200 ms. What it waited for was always another PC's disk or port, and a job is as slow as its slowest task.

## What each change gained

These are single runs of `sim --full-size`. Each row has those above it. The figure is the slowest small job, in seconds.

| Change | What the timeline had shown | 1,000 slow peers | 200 quick ones |
|---|---|---|---|
| None | | 15.6 | 6.2 |
| Maps of whole chunks, and for 400 ms only at their holders | Nine chunks were cut into 54 maps. Most fetched a whole chunk to map a third of it, in up to 2.9 s | 14.4 | 5.8 |
| Slots are taken back at the input first, or queued for | One map in 18 was at a holder. Pre-emption tried the 50 youngest attempts of 1,000 | 13.0 | |
| No optional output across the trunk | **Another wrong guess.** Four maps still took 6 to 11 s, and their backups stored for 3 s, which looked like a full trunk | 12.5 | |
| No task, run or part on a depot | Those four were computing, on PCs whose disks served the large job's runs. The other maps took 1.4 s to store theirs there | **4.7** | |
| The office counts as full while a large job has attempts for half its slots | At the end of the maps few compute, but the depots are as busy as ever | 2.9; 4.2 beside a second large job | |

The large job took 29.4 s before and 29.1 s after, with twice as many small ones beside it.

Depots are avoided only while they are at most half of the office, and for inputs up to 1 GB. Beyond that the readers would need too many connections.

A later run on the Fleet, from before the change to depots, did log its tasks. In the two slowest jobs, of 7.5 and 7.8 s, maps computed for about 0.1 s, fetched for 0.5 s and stored for up to 4.1 s. No worker was cold.
About a second also passed before the first map, and before the commit. That is probably the leader's queue, which the changes above don't shorten.

## Open

- None of this has run on real machines. The Fleet's depots share their machines' cores with the other peers, so it may gain less.
- The 4.2 s came during the large job's 400 reduces, which don't make 1,000 slots count as full.
- At 10,000 PCs a review comes once a second, and taking a slot back needs two.
- Not built: a lane of its own for a small job's bytes, on disks and the trunk. That would also help where a chunk's only holder on a floor is a depot.
