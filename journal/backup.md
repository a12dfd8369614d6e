# Backup and restore

## The problem

A copy by `get` was 4.2 times the stored size, in the clear, and could not resume. Putting it back lost reading options, owners and reports, and changed one total from 300 to 1299.

## Ids in the new cluster

An object's id is part of its seal, and holds the number of a lease that the new cluster never opened. Its peers would take such an object for garbage, or for a lost history's.

| Design | Verdict |
|---|---|
| Decode and put again (not built) | 17 CPU seconds a GB. Snapshots would stop sharing files, and the versions in reports would change |
| Seal again under new ids (not built) | Cheaper, but versions still change, and the next backup copies everything |
| Write the objects, and bring them back as a recovery from tags does (not built) | Names land below `/recovered`, with no snapshots, empty folders or reports |
| Start the seats from the old catalogue (not built) | It names 4,000 PCs that are gone, and has the old issuer's key |
| **Keep the ids. The first record moves the leases past the backup's, and excuses those until the last** | Chosen. One number of new state |

The catalogue travels in the seats' own snapshot format, so a field that is added to a file is backed up with no further code.

## What is purged during a backup

A first backup takes days. Holding its moment's objects would need a lease with an expiry, and would let a forgotten backup defeat an erasure.
So nothing is held. If an object has gone, the command takes a later moment, and copies only the difference.

## Figures

Single runs on five local peers and ten cores, with 767 MB stored and 200,000 names. An empty store's backup takes 0.7 s, mostly to start Java.

| Command | Seconds | The command's CPU seconds |
|---|---|---|
| `put` of the 3 GB of claims, to compare | 6.4 | 36 |
| Backup | 3.7 | 10.7 |
| Again | 2.0 | 3.3 |
| Restore | 5.1 | 7.2 |

The risk job gave the same digest afterwards.

## Limits

- I expected restored files to have their tags within seconds. With 200,000 names they had none after 45 s, since a sweep takes a minute and two are needed. With three names they had them after 20 s. A restore doesn't wait for that.
- The last record builds the whole tree in one step, and the command has the whole catalogue in memory. Neither was tried at 60 TB.
- Reading back may be served from the system's cache. `--verify` on a later day reads the disk.
