# When both floors should map a split

## Problem

Release 0.3.0 on 100 machines sent 14 GB across, which is 12 s of the trunk, with the cores half idle. It had chosen one band, since by its model
the disks would need as long. They were far quicker than the model's.

## Options

10 real peers on 10 cores, 10 GB, the trunk paced to 250 Mb/s, which is the Fleet's share. The options took turns on one cluster, and gave one digest.

| Option | Seconds | CPU seconds |
|---|---|---|
| One band | 13.4, 13.3, 12.9 | 76, 71, 62 |
| Bands; output crosses whenever the trunk has time | 7.3, 6.2, 5.1 | 67, 58, 48 |
| Bands; every split is mapped twice | 6.6, 5.5, 5.6 | 64, 51, 51 |
| Bands; it crosses only while maps compute for longer than they store | 6.0, 5.9, 5.4 | 54, 54, 50 |

With a trunk of 20 Gb/s, the first three took 5.8, 7.3 and 6.0 s (medians). So needless bands cost a pure job little, and a needless single band doubles its time.
A pure job now gets one band only if the trunk outruns its cores.

**A wrong guess** had been that mapping twice is the dear choice, to be made only when the trunk is full. A map that keeps half of its rows takes 90 ns a row and a whole one 140, so
the second reading adds 40. A run for another floor has no copy on its writer, and so makes one more hop. On the Fleet, warm jobs that sent 2 GB across took 23.2 to 25.5 s, and one that sent 11.5 GB took 27.3 s.

## The first rule latched

It added up storing less computing over the warm maps that sent nothing across, and allowed crossing until that was positive. If crossing began first, hardly a map stayed
at home to say otherwise. Three of seven jobs on the Fleet went that way. Now each map at home that finds computing the dearer allows 16 more crossings, and none is allowed before.
On the next run all five calm jobs sent under 1.6 GB across.

The worry was for desks, where the second reading costs disk time. There computing includes waiting for the disk, so it is the longer. 96 modelled PCs with all in took 177 and 179 s
without the first rule, at 1.5 and 3 Gb/s, and 179 and 174 s with it.

## Sites, and many floors

A job's zones are its sites if several have a fair part of the PCs, and otherwise its floors (`JobZones`). Each has its own link's rate, in the shares and in the ration of crossings.

| For more than eight zones | Verdict |
|---|---|
| Wider masks, and a band for each of 48 floors | Not built. Each map would write 48 runs, and with four copies of a chunk nearly all of them would cross, with an extra hop |
| **One band on all, if the model finds that no slower than bands on the best eight** | Each byte still crosses once, and every floor reduces |

Shares used to be sought on lines from even shares to one floor alone. That can't take keys from just one slow site of three, so each zone's share is now moved in turn.

**Still open.** In a modelled company of 300 PCs, 7.5 TB and 1.2 Gb/s for each site, one site sent alone for the last 280 s of 1,840. The shares go by what must reach each zone, and not by what must leave it.
We guessed that this site had spent its link on rebuilt chunks, and left those to the other two. The maps then ended at 1,827 s, so that was dropped. Its link is only 75% busy for the first 900 s, and why is not known.
