# Pacing the trunk

## Problem

Nothing kept bulk data from filling the link between floors. Heartbeats waited in its queue, healthy PCs were taken for gone, and each lost what it had gathered.
On real desks, calm runs of release 0.1.0 with large tasks had 6 such departures, and 336 with oversized packets, when the job never ended.

## Options

| Option | Verdict |
|---|---|
| Run only a few crossing maps at once, and leave the rest to TCP | Not enough alone: TCP finds the link's speed by filling its queue. Gathering, repair and rebuilds would also go unchecked |
| A rate for each attempt, in its order | Every attempt would need new orders as others came and went, and it covers only attempts |
| Delay-based control on each connection, as LEDBAT | Not built. It needs no leader, but can't use a stated speed, and on busy PCs the delay is mostly their own |
| One rate for each floor, which limits each of its peers, as ATM's explicit rate does | Chosen |

A peer reports what it sent across and how long it was held back. The leader finds the level at which those who want more share what the others leave, and
puts that one number in every heartbeat. The limit sits in `BulkStream`, so it covers every kind of transfer. A new sender starts at the level at once,
and overshoots by its own share for a quarter of a second. Giving idle peers a small rate until they asked would avoid that, but would slow every put, whose chunks each go to another peer.

The speed is found from round trips of pings, which travel behind the data but are answered by the network thread, so a slow disk doesn't show in them.
A peer reports only its shortest one, and most witnesses must agree, so one sleeper is not a queue. Round trips within the floor are the control for busy PCs.

**A wrong guess:** that floors are close. An audit gave the controller a steady 70 ms, as to another building. It took that for a queue, and since its memory of the
link's best rate faded, it cut 18 Gb/s to 2 Mb/s in 15 minutes. It now subtracts the shortest round trip ever seen, and never goes below 60% of the best rate.
A link that really becomes much slower is [found out by a trial](bugs/slowed_trunk_is_overrun.md). Letting the best rate fade only while senders want no more would
have let a trickle of traffic beside someone else's queue set the speed, which is worse.

## Results

On the Desks bed, whose trunk carries 40 MB/s each way, the job that maps once kept one direction at 37 to 40 MB/s, headers included, for 130 s.
It had one false departure, after 1.8 s of silence. Its cause was not found. The leader now waits six times as long as the latest live peer has lately
been late, up to 6 s, in place of a fixed 1.5 s. [The bed's results](earlier-results.md#desks) have the counts since.

The scheduler also bounds the output that waits to cross, to about two maps' time of the trunk. What waits on a PC is lost with it, and the slots can map their own band meanwhile.
