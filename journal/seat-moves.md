# Keeping a majority through the storm

In the storm about half of the peers go within seconds, seats among them. The starting rule was seven
seats, two standbys, and a seat vacated only when a standby can take it. `SeatsBenchmark` plays
storm-like schedules against the real seat code and a toy state machine in simulated time. A storm
counts as lost if a client waits more than 3 s for a commit. 400 seeds per cell.

| Design | 12 calm | 12 saturated | 24 calm | 24 saturated | Worst wait |
|---|---|---|---|---|---|
| Seven seats, first version | 20 | 27 | 0 | 4 | 13 s |
| Seven seats, after the fixes below (commit 769fcc5) | 16 | 19 | 0 | 1 | 9.6 s |
| The same, no standbys | 14 | 20 | 0 | 2 | 54 s |
| Five seats | 0 | 5 | 0 | 4 | 54 s |
| Seven, shrinking to five when nobody is left to invite (chosen) | 0 | 0 | 0 | 1 | 3.1 s |

The rows for five seats and for no standbys are that commit with one constant changed.

## What the losses were

We expected them to come from moves being too slow. Counting the running peers in each lost storm
showed otherwise. In 15 of the first 20, only three of the twelve peers were running, and no speed
gets four votes from three peers.

The other five were a bug. A restarted seat was removed and then joined again ([now it isn't](readmission.md)). The leader invited it
before the removal had committed, the peer still held its log and declined, and the next invitation
came a second later. For that second the group was a vote short. The peer now accepts the moment that
it erases its log, and is promoted on the acknowledgement that catches it up, not on the next beat.

## Why shrink

Five seats survive with three peers, but three quick departures take them, and then the wait is for a
sleeper: 54 s. Seven ride out the burst and fail in the shortage. Shrinking gets both, and departs
from the starting rule. Its price: while peers are scarce a commit is on three disks, not four, which
is what a file has; and if the office then goes dark, three particular PCs of five must return, not
four of seven. It stops at five for that reason.

## What this does not show

Standbys look nearly useless here, because a simulated peer loads a toy state in no time. They are
kept for what the simulation leaves out: class loading in a cold process, and a snapshot of up to
150 MB, which takes over a second on a 1 Gb/s port. That case was not measured.

## Vacate first, or promote first

Moves first promoted the standby and then removed the old seat, so that there were never fewer voters. The outside audit
killed three of seven seats and a standby within milliseconds. The leader noticed one seat, and promoted the standby that
had died with it. A membership counts once it is proposed, so five of eight were now needed. Four seats ran, and no leader
was elected until a PC came back. It happened in 3 of 12 such kills on real processes.

| Order | Quorum during the move | It is stuck if |
|---|---|---|
| Promote first | 5 of 8 | Three seats and the standby go together |
| Promote a standby only after a fresh answer (not built) | 5 of 8 | The same, in a shorter window |
| Vacate first | 4 of 6 | Three more seats go within one commit, even if the first returns |

Vacating first needs four seats to go, so it is now the order. A wrong guess: three seats at first kept the old order,
because two voters looked too few. But two need two, just as three do, and the audit stalled 6 of 12 kills on four peers.
With fb298f1 it stalled none.

## The eighth voter, again

"Vacate first" was applied to seats that had gone, but the tidying that improves the spread still promoted first. If
three seats and the standby fell asleep in the 0.7 s before it, unnoticed, five of eight were needed and four ran.

10,000 seeds had passed, for two reasons. Every fault was mended within 30 s, and progress was required only after the
last had been, so a stall with a quorum running looked like any other wait. And the first tidying comes 30 s into a
reign, which few reigns reach in a 45 s storm. Each seed now ends with a fault that stays. Before the fix:

| Code | Seeds that stall, of 2,000 |
|---|---|
| Promote first | 7 (201, 218, 513, 959, 1034, 1397, 1603), at c74128f |
| Stand down first, after a fresh answer from a majority | 0 |

A wrong guess: the check first failed 65 seeds, and as many after the fix. Its client was new, and the one address that it
could still rely on belonged to a sleeper.

Changing the order alone would not do. Six voters need four, so three unnoticed sleepers among the other five stall that
step too, and no standby need be among them. Any single change passes through an even number. What closes the gap is that
a majority of the *new* voters must answer a beat sent after the change was planned. That costs a move one round trip
for each step, and replaced a narrower rule for seats with lapsed logs. The old seat stays as a standby, so it can be
promoted back.

What remains is the time from that answer to the commit, a round trip and a sync. PCs that go just then may be a majority of
the new seats, as they would be a moment later. Raft could take back an uncommitted change safely, but MicroRaft
allows only one change in flight.
