# Letting a restarted seat keep its log

## The problem

A log found on disk may be an old copy, so a restarted seat used to leave the group and join under a new
id. With no standby, the group was a voter short meanwhile, and [the audit](audit.md) lost a disk just then.
`DisksTest` now wipes a minority of the disks at every second millisecond of the 200 after a restart. The old
code was left without a leader from 101 ms, with three peers and with five.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Add the new id before removing the old | Four voters, one of them lapsed, can't lose another either |
| Swap the ids in one entry | If the entry can't commit, the peer must vote as whichever id each candidate knows, across further restarts |
| Vote again once a majority confirms the leader | Unsafe with five. The old disk has forgotten its vote for a rival in the next term; one of those who confirmed then votes for the rival too, and both lead |
| **Vote again once an entry is committed without it** | |

That entry is written after the restart, and is on a quorum of the other disks. Every election needs one of
them, and they refuse any log that lacks it. So a forgotten vote elects nobody, and a forgotten entry can't
be lost. The seat wakes in the leader's term, as having voted for it. The membership never changes, so there
is no moment at which the intact logs lack a quorum.

## What we had missed

That argument takes the membership as known. Seed 9821 of 10,000 restored a founder's disk from when it
was the only seat. Once readmitted it elected itself, before the leader's entries reached it. A readmitted seat
now neither stands nor votes for a log that ends before the fence.

## The price

A new id also shut out a clone for good. Now a sleeper and its clone could both hold the old id. Two guards
narrow that: a log is readmitted only at the address where it joined, and a running seat stops voting when
the leader says that another process speaks for it. What remains is a clone with the same configured address
whose original wakes in a partition that keeps it from the leader.

A log that [its PC's bookmark](bookmark.md) vouches for is no clone's, and is now readmitted at any address. Any other still
leaves and joins there, and so still has the old window.
