# A change of leader in the exodus

## The problem

A storm spares nobody, so a job of 40 s on 1,000 peers loses its leader about once. In [the fifth Fleet run](fleet-runs.md) both storms that did so stalled. In one, the leader fell asleep in the exodus:

| Seconds later | |
|---|---|
| 2 | A successor is elected |
| 4 to 7.5 | 640 peers find it, 150 a second. On two cores, one thread does all handshakes |
| 8 | Its first change of seats is committed. Each further one takes 1 to 3 s |
| 10 | It is sure who has left, and orders its first copy. 600 runs have no holder by then |

Losses grow with the cube of that gap. In the other storm, three leaders went in 13 s, and the seats left faster than they were replaced.

## What changed

| Cause | Options | Chosen |
|---|---|---|
| The handshakes | Every peer stays connected to all nine seats: 90,000 connections in a company. Or to one, but the first in line won only one election of five | To the first three, which get 0.2 s each to win. They also tell the peers of the result at once |
| Raft's messages waited behind seconds of reports, twice for each commit | A thread of its own would end the rule that one thread decides | They, and the disk's answers, overtake the backlog |
| The leader waited while ten peers came in any 2 s. A storm returns 15 | | Only those whom the log had as present count |
| No repair until it was sure | All repair could start early, but a drain or an eviction should not act on a guess | Runs and parts are renewed once arrivals thin out. A wrong guess wastes a copy |
| Runs shared 1,000 looks a tick with every chunk of every peer that joined, and a busy leader ticks once a second. 4,000 runs needed a copy, and its queue had 100 | | They have looks of their own |

These went to the Fleet together. One machine can't time them apart, since 100 peers have no heirs and no backlog.

[Later](successors.md), a leader became sure so much sooner that renewing early was removed.
