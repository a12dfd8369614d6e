# Keeping the catalogue true to the disks

## The problem

The catalogue and a disk disagree all the time for good reasons: an object is synced before it is
logged, and logged as garbage before it is deleted. They also disagree for bad ones: a restored
image, a vanished file, a write whose acknowledgement was lost. Counting a copy that isn't there, or
deleting one that is counted, loses data. These choices were reasoned from the races; we built one
design.

## Decisions

**A sum of hashes, not periodic lists.** Both sides can update it for each object, and it rides on
the heartbeat. An unchanged disk counts again with no round trip and no log record to wait for.

**An inventory is compared with what the catalogue listed when it was asked for.** Compared with the
catalogue on arrival, an object logged in between would look missing. That case is the normal one
after a failover in mid-job, when the scheduler is waiting for exactly these copies.

**Differences under an open lease are excused once.** Their sum is remembered, so a peer with unlogged
map outputs is listed once, and again only when a lease closes or the difference changes.

**The session is the fence for deletes**, in place of a generation on each copy. A trim is logged with
the copies it relies on and checked again when applied. Until the disk is next known, any word that
the trimmed copy exists is ignored, since it may have crossed the order.

**Expiry runs on logged elapsed time, not on dates.** With the largest wall clock seen as the clock,
one leader a month ahead would empty the trash and declare every sleeping laptop lost, and then
nothing would expire for a month. The price is one small record every 10 s.

**Recovery closes every lease but never treats it as closed.** The lost history may have committed
those objects. They stay on disk for good, which is the safe way to be wrong.

## What the tests found

- A held placement was answered from inside the last peer's join, before its first heartbeat was
  noted, so that peer looked asleep and got nothing.
- Repair remembered only the last peer that failed it. Two broken peers on the preferred floor took
  turns for ever.
- We planted four bugs: deleting under an open lease, no second check of a trim, repairing before the
  leader has settled, and a new disk that keeps its copies. Three were caught at once. The fourth was
  hidden, because the inventory corrected it a few milliseconds later; its test now looks before then.
  The seeded model test, at 8 seeds, caught none of the four: it checks outcomes under broad faults,
  and the scripted tests carry the narrow races.

## Cost at 2 million objects and 4,000 peers

Measured once, on a busy shared machine, with three copies each and stand-in sessions.

| | |
|---|---|
| Object table, with each peer's list | 151 MB (we aimed at 120; eight holder slots a row are 32 MB of it) |
| Snapshot | 60 MB, 2.4 s to take, 3.3 to 5.1 s to restore |
| Work in each 100 ms, new leader: median, worst | 13.6 ms, 88 ms |
| Calm | 2.1 ms, 23 ms |
| After 30% left at once | 7.6 ms, 217 ms |

At that size the snapshot held the loop for longer than a peer's patience.
[catalogue-snapshots.md](catalogue-snapshots.md) has the cure.

## In detail

### Deleting

Each heartbeat carries a digest of what the peer holds. If it differs from the catalogue's when the
peer joins, or in the same way for 2 s, or in any way for 30 s, the leader asks for the list. A
joining peer's copies count only after that.

A copy is deleted on one of two logged facts: its lease is closed and the catalogue doesn't have the
object, or this copy was trimmed while the named others were still held. Before any trim, three other holders, or all that are
present, read their copies through and must find them sound. An order is void once its
session ends, so an old leader's can't add to a new one's. Present peers free deleted data within
seconds, and absent ones when they return. After `admin recover`, objects that the lost history may
have committed are never deleted.
