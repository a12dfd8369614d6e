# Messages on a slow link

## Problem

On [the bed of three sites](three-sites-bed.md), a calm job overran links of 30 Mb/s. We suspected the standbys' catching up.
So we patched in counters of what each process sent, by kind and addressee, and laid them beside each link's bytes and drops, second by second.

**The suspicion was half right.** The leader's link dropped packets before any seat had moved. Bulk data was allowed 92% of it, headers take most of the rest, and 0.4 to 0.9 MB/s of messages were counted nowhere.
Once it was full, three things made it fuller, and it dropped packets for 68 s.

| Finding | Change |
|---|---|
| Messages were not counted | Peers report them. The leader takes them off a stated speed, down to half |
| A late heartbeat makes a peer ask who leads, and each answer listed 60 addresses | Such a check gets an answer without them |
| The Raft library repeated 580 kB of log on each timeout, behind the copy that was still on its way | One long append at a time is on its way to a member; a repeat goes without its entries |
| Heartbeats waited behind those, so one standby or keeper after another was given up, and each successor began from nothing | Both ends get pulses while a long message is arriving |

## Results

These are single runs of 60 peers and 6 GB, with the counters on. Every answer was DuckDB's. The second was on the first's cluster, restarted.
The changes went in together, so we can't say what each gains by itself.

| A calm job | Before | After |
|---|---|---|
| Seconds | 81.3 | 28.6 |
| Out of the leader's site, MB | 286 | 70 |
| Between all sites: log entries; keepers' copies; answers to who leads, MB | 65; 17; 28 | 1.5; 1.4; under 1 for each of their parts |
| Changes of seats | 11 | 0 |
| Another client's longest wait for a commit, s | 11.4 | 7.1 |

With the leader's site cut off, the job then took 58.5 s, and the longest wait was 7.2 s. One seed of the model then gave 29.1 s for the calm job. [Later runs](three-sites-bed.md#with-messages-counted) have every event, waits under 2 s, and the model's misses.

**The waits include the start of a command,** on cores that the PCs fill. Of the 11.4 s, over 5 passed before the client began to connect.

## Which repeats go without their entries

| Rule | Result in `SlowLinksTest` |
|---|---|
| None | A newcomer is sent its first stretch three times |
| Whatever a timeout or a member's first echo sends | Once. But the library takes an answer as an answer only to its latest message. With round trips over its longest timeout of 2 s, every message is a timeout's, and a member stayed at entry 9 of 808 |
| Any long append while the last is unanswered (chosen) | Once, and the distant member catches up |

An append with no entries is safe: the member commits only up to the entry that it names, which it has matched.

**A wrong guess.** One copy too many looked like a fault of these rules. It was the simulated network's, which had no pulses during a long message. So the newcomer gave up on the leader and asked after it by a second connection, on which the repeat overtook the first copy.

## Open

Links still drop packets for a few seconds as senders bunch, and the leader still lowers a stated speed after a queue.
