# What a large job costs the leader

All runs are single ones of `sim --full-size`, on a machine with three or four busy threads for each core. CPU times there are high, and vary by a third or more.

## A storm on 1,000 peers

A real leader with 0.6 of a core and the quick compiler fell 0.4 to 2 s behind in a storm. These are samples of its deciding code during the modelled job, with that compiler.
The two runs went side by side. The changes went in together, but each has its own row.

| | Before | After | Change |
|---|---|---|---|
| Lost outputs | 1,736 | 221 | Each departure surveyed every winner. Now only one that leaves some output with no holder that answers does |
| The scheduler's passes | 1,748 | 1,033 | Loops for streams in what is asked of every peer, ten times a second |
| Repair's passes | 1,615 | 1,001 | No target is chosen while the sources are booked, and only a peer that would win is checked for fitness |
| All | 9,664 | 6,084 | The job took 106 s, and then 95 |

The aim was half. **A wrong guess:** that repair's time went on choosing targets that then had to wait. By the samples, over half of the choices now end in an order.
Dial-backs looked costly too, but only because the modelled leader has no witnesses.

## 10,000 PCs

The evening was made up, since the coarse model had not finished its first day of a company after five minutes of CPU. It has three sites with 40 Gb/s each, and 7,530 PCs present, as if woken.
Each chunk has a copy in every site and one more. A PC crashes about every four seconds, and no building empties. So it is an easy night for the links, and a hard one for the leader, which deals faster.

With [the feed relayed](relayed-editions.md), counting the leader's bytes by kind of message showed what came next.

| Finding | Size | Change |
|---|---|---|
| Every report of an attempt listed its splits | 5 to 8 MB/s | Only a session's first does: 0.5 MB/s |
| A busy peer's digest never agrees, so it sent its inventory every 30 s | 9 MB/s at 250 TB | 40 ms for each object that it holds. A silent loss on so large and busy a disk is found in six minutes |
| Each placement sorted a sample of every floor that it considered | A quarter of placing | Such yardsticks are kept for a few placements |
| Placing followed names and boxed numbers | About a third of the coarse model's time | Hashes and fields. Not timed apart |
| Ending thousands of silent sessions took one tick | 6.6 s | 100 a tick |
| Sizes, kinds, holds and holders of 23 million objects | 680 MB | Pages as wide as their rows need: 252 MB |

**The model was wrong twice.** Its leader acted at once, and only its answers waited, up to 10 s. So it never slowed down as a real loop does. Now actions queue.
The first queue woke on whole milliseconds and so used a third of the time. The backlog then grew until the leader dismissed everyone, and it never recovered.
That error shows something true: nothing sheds heartbeats, so a leader that can't keep up with them is lost. At the model's prices they take a third of it.

| 10,000 PCs, 40 TB | Result | Target, at 250 TB |
|---|---|---|
| The job; its roofline | 204 s; 100 s | |
| The leader's cores, with both compilers | 0.82, and up to 1.75 as the maps start | 1 |
| Its longest action | **453 ms** | 200 ms |
| Its heap, without snapshots | 384 MB | 2 GB |
| It sent | 925 MB | |

**250 TB has not been played to its end.** It fits in a heap of 12 GB at first, and each second takes the simulator nearly three. After 90 s it had mapped 7.8%, and 6.8% without the change to inventories,
which cut them from 277 MB to 2 in the last 30 s. In those 90 s the leader took **1.6 cores**, and its longest action was **1.7 s**.

## Open

- **Memory.** By arithmetic 11 million chunks take about 2 GB, and the two snapshots that a seat holds 0.9 GB more. The next step is to keep those on disk. `Footprint` has not been lowered, so it asks for 4 GB.
- **Dealing** is half of the leader's time at 250 TB. A map's splits are strewn over all files, so each costs a dozen cache misses, and its own key and path in the order.
- Every peer is sent the boundaries: 291 MB at 250 TB. They could be relayed as editions are. Every run reports the size of every range.
- The job's first ticks, its commit, a snapshot and a doubling of the row index are each one long action.
- Loading 250 TB takes the simulator three minutes, and the coarse model's days far longer. Two fifths of those go on choosing targets for parity.
