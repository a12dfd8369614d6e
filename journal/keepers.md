# Making an acknowledged change outlive every seat

On 24 peers, four puts were acknowledged and then the nine members' disks were wiped. Every put still had a copy, but
`admin recover` brought none back. Sealed copies were whole snapshots, taken every 5 s at best and every 15 minutes at
150 MB. Peers that joined with `--no-seats` had none, since nothing showed who had sealed a copy: anyone can encrypt to
the authority's public key.

| Design | For | Against |
|---|---|---|
| A sealed manifest beside each object ([built later](tags.md), as a second line) | It survives exactly as long as the data | Recovery must hear from all 4,000 PCs, and guess the order of moves, removals and replacements. Each new kind of record needs its own rule |
| A snapshot before each acknowledgement (not built) | Simple | Seconds for each put at full size |
| Send the log on to keepers, and wait for some (chosen) | Recovery replays what a seat would, for every kind of record | A change is lost if its keepers are destroyed with the seats |

## What it costs

A client renamed a file 200 times on 21 local peers, with the two builds in turn, at a load of about 90.

| Build | Median, ms | 90th percentile, ms |
|---|---|---|
| 0.1.0 | 18.6, 16.1, 13.9 | 29.7, 24.6, 24.6 |
| With keepers | 24.7, 22.8, 21.4 | 37.6, 35.8, 32.2 |

The builds differ in more than this. A job's own records wait for nothing: they go once a second, or when a client asks.
Each piece carries about 1 kB of key and certificates, so those 600 renames made a copy of 427 kB.

## Choices within it

- **Three of twelve.** Waiting for all would make every answer as slow as the slowest of twelve busy disks. With fewer than
  five keepers half are enough, or one sleeper among the three keepers of a 12-PC cluster would delay commits by a second.
- **A bounded wait.** A keeper that takes over a second is not waited for. The alternative lets one hung disk stop an office
  of ten, whose coordinator is sound.
- **No snapshot of its own.** A new keeper gets the one that Raft holds in memory, and the entries since. That removed the
  leader's commonest long pause. Raft's own snapshots still run on the deciding thread.
- **A draft replaces the copy only once it has caught up.** Installing a new snapshot at once would take the later,
  acknowledged changes off that disk for a moment.
- **One sealing key for each process,** signed once, and a new salt for each piece. So a commit pays for one HKDF and one
  AES-GCM, and a laptop can keep a copy without being believed.
- **Keepers are named in the seating,** so a new leader continues their copies before anyone has called on it.

With every desktop gone, nobody could found the new epoch, and nobody could join without a leader. Hence `cluster add-desktop`.
