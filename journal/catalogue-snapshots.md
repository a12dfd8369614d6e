# Snapshots that don't stop the leader

## The problem

Raft takes a snapshot on the seat's own loop. At 2 million objects that took over 2 s, which is longer
than a leader may be silent. The table was sorted by id and a message was built for each object, and
each manifest was parsed only to be serialised again.

## Options

- Encoding on another thread needs a frozen copy, and a change to both users of snapshots. Not built.
- Keeping encoded parts and redoing the changed ones fails on paper: repair touches objects at random,
  so every part is always changed.
- **Copying the columns as they are** (27c5dec). The sort was there so that all seats give equal
  bytes. Saving the free rows too gives every seat the same row numbers, and so the same bytes.

`CoordinatorBenchmark`, with 4,000 peers and 2 million objects, on a 32-core server under a load of 50
to 80 from other work:

| | A message for each object | Columns |
|---|---|---|
| Snapshot, five in a row, ms | 2879, 2609, 1991, 2045, 3365 | 380, 307, 243, 116, 101 |
| Its size | 85 MB | 101 MB |
| Restore, three in a row, ms | 4953, 5672, 4997 | 2268, 2083, 1636 |

Restoring still stops a new standby for about 2 s. It isn't leading then, but may lose its session.

## Packed rows

Every seat keeps a snapshot in memory, and most of the columns were zeros. Rows are now varints, and a
restore sizes its arrays once and parses no manifest. In CPU time of the thread, under a load of about 150:

| | 2 million objects | 5.5 million |
|---|---|---|
| Size | 53 MB | 146 MB |
| Snapshot, ms | 226, 133, 142, 136, 135 | 410, 277, 284, 305, 220 |
| Restore, ms | 787, 504, 484 | 2157, 2095, 2064 |

The earlier times were by the wall clock, so the two tables compare only roughly.

## What else the benchmark found

We expected 3,000 peers rejoining to be the hard minute. Their leaving was: 90% of a core, spent on
asking, for each chunk, whether its group could rebuild it. That question is now skipped where the
answer changes nothing, and counts as eight looks of a tick's 5,000. The minute takes 23% of a core,
and the rejoining 13%. The price is that the queue fills more slowly in a mass departure.

`status` takes 1 to 21 ms for 4,000 peers, so its scan was left alone.

## In detail

### The store's cost to a leader

The store's side of a leader, with 4,000 modelled peers and 2 million objects, on one core of a busy
32-core server. Heartbeats, sockets and Raft are not in these figures.

    mvn -pl lab -am test -Dtest=CoordinatorBenchmark -Dsurefire.failIfNoSpecifiedTests=false

| What | Cost |
|---|---|
| The catalogue, with its manifests | up to 153 MB; 405 MB at 5.5 million objects |
| A snapshot | 53 MB, and 0.13 to 0.23 s of the seat's thread; 146 MB and 0.2 to 0.4 s at 5.5 million |
| Restoring one | 0.5 to 0.8 s; 2.1 s at 5.5 million |
| A calm minute | 0.7% of a core |
| The minute after 3,000 peers leave at once | 23% of a core; 180 ms for the longest tick |
| The minute in which they rejoin | 13% of a core; 56 ms |
| `status` | 1 to 15 ms |

60 TB of claims in chunks of the default size make 5.5 million objects, parity included. Put so much
with `--chunk-size 64MB`, which makes 1.9 million. `fsck` of a large folder takes time in proportion to
its chunks. [The office model](../docs/office-model.md) has the store's traffic and disk use over 100 nights.

### Saving a seat's log

A snapshot is saved by writing a whole new log, syncing it and renaming it over the old one. For a
member's own snapshots that happens on a second thread, while entries still go to the old log. A write
that fails is tried again twice a second, and nothing is acknowledged meanwhile.
