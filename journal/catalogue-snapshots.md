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

## Eleven million chunks

`bench/coordinator company` gave real seats 23 million objects. The leader held 2.5 GB before any peer had joined, and took 46 s to restore its snapshot. The plan had been to keep snapshots on disk.
That would have saved memory only: each snapshot, and each audit of the seats' states, would still have serialised everything in one action.

| Option | |
|---|---|
| Snapshots on disk | Built only for one that is loaded or received, whose parts go to mapped files. They are needed as they are until the next |
| Make the snapshot's bytes the live ones, and share them | Groups and winners would need a second, serialised form, and the checksum of the whole is still one action |
| **Freeze, and serialise each part when it is read** | Chosen. The first list above put this aside for its frozen copy. But manifests, groups and winners never change, so only the pages of rows are copied, and only when written |

The log's writer reads the parts on its own thread. An audit, a standby or a keeper takes one in each turn of the loop. A part's checksum is fixed at its first reading.

The catalogue itself shrank too. These are by arithmetic, in MB:

| | Before | After | How |
|---|---|---|---|
| Finding an id's row | 330 | 25 | Ids come in runs, so rows are indexed in blocks of 16. A lone id now takes 16 rows |
| Manifests | 550 | 190 | A long file's fields are bits of distance from a line |
| Each row's group | 92 | 40 | A byte, into a list for each page |
| Each peer's rows | 200 | 110 | Differences, in two bytes |
| The snapshot | 900 | up to 270 | As above |

Measured after a full collection, the heap went from 2,490 MiB to 776.

| Restoring, with the quick compiler | Seconds |
|---|---|
| Before | 46 |
| Pages and tables are copied in, and not parsed | 23 |
| Rows are sorted by peer before they are listed. Adding to 6,700 lists in turn had taken 13 s | 10 |

### What went wrong

- Protobuf 4.36 copies a mapped buffer that it is asked to wrap, so the first spool saved nothing. Its test showed that.
- The fault simulator reads snapshots by itself, and found no objects in the new ones. Every seed failed until it was taught.
- [No standby could join](bugs/standby_dropped_while_restoring.md), though it could now load.
