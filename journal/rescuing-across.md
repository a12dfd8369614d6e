# Using the hour before the job

## Problem

In the modelled night the maps ended at 351 s. The disks were done after 215 s, and for the rest only the trunk worked. It carried nothing optional:
at 18:00, with 44% of the PCs away, 35% of the chunks had present copies on one floor only, and half of their output had to cross. No schedule of the job could change that.

But repair had just copied many of those very chunks. In the hour before a job it rescues each that is down to one present copy, and it put the new copy beside the old, while the trunk was idle.

## Options

4,000 PCs and 60 TB, the fourth evening of seed 1.

| A rescue goes to the other floor | Chunks on one floor only | Chunks with no holder | Last map; commit, s |
|---|---|---|---|
| Never | 35.0% | 0.4% | 351; 450 |
| If repair's share of the trunk is free at that moment | 32.7% | 0.2% | 315; 425 |
| **If those that wait need the trunk for under 30 s** | 23.5% | 0.4% | **276; 359** |
| The same, 120 s | 21.7% | 0.8% | Not played |

The commits also had different reduce phases, so compare the last maps. By itself, on 500 PCs, the second row took the night from 356 to 305 s.
Over 12 nights of that office it changed neither the copies on disk (5.69) nor the bytes that repair moves (1.0 TB a day).

**A wrong guess:** that half of the rescues would find the trunk free, since its share is half of the rate at which they arise. They come in bursts, one for each PC that leaves.
Waiting is a bet that the last holder stays, and a chunk that loses it costs the job 32 reads. At 120 s that would cost more than the trunk gains, which by then is no longer the limit.

The disks are now: 99% busy until 210 s, with the trunk done at about 240.

## Tried first: reducing while the trunk is busy

Each floor's band was cut in two, and the output for the smaller, **late** band was mapped and sent last, so that the rest could be reduced meanwhile. On 500 PCs, before the change above:

| Late bands begin | Last map; commit, s |
|---|---|
| There are none | 299; 356 |
| When the trunk has under half its usual work in hand | 305; 357 |
| The same, in few large maps | 309; 360 |
| With 3 s in hand | 308; 361 |
| The same, and never on a PC that still has an early run to send | 312; 354 |
| Once the early bands are complete | 314; **330** |

Four versions gained nothing, for one reason. The trunk is shared equally between PCs, so a handful of early runs among 900 late ones crawled at the same 2 MB/s, and finished last.
Only a barrier worked, at the price of an idle trunk for 15 s. It gains nothing once the disks are the limit, and it nearly doubles the runs that the leader tracks.
A company of 300 PCs in three sites took 2,075 s without it and 2,059 with it. So it was taken out; the commit "Try sending a late band of each zone across last" has it.

Rebuilding lacking chunks on their own floor, with the idle disks, was only worked out: 173 MB through the uplinks to spare the trunk 1.4, for about 8 s.
