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

## Finer rules and figures

[The manual](../docs/backup.md) has the common case. Figures that name no release may be from one before 0.4.0.

With an administrator's profile, to any folder, such as a mounted share in another building:

    deskfarm admin backup /mnt/offsite/deskfarm

It copies the chunks that the folder lacks, packed and encrypted as they are stored, and then one **moment** of the catalogue.
Each chunk's checksums and seals are tried, and it is read back once written. If it is interrupted, run it again.

**Only `authority.pem` opens a backup.** The command doesn't need that file. Keep it safe, and apart from the backup.

| Option | |
|---|---|
| `--verify` | Also reads all that earlier runs wrote for this moment, and replaces what is damaged |
| `--prune` | Then deletes the earlier moments, and the chunks that only they need. Without it nothing is deleted, so purged data stays in the backup |

A backup exits 1, and writes no moment, if a chunk is out of reach. So run it at night. A file that has lost a chunk for good must be removed or replaced first.

### Restore

[Found a new cluster](../docs/running-an-office.md), join enough PCs, and before anything is stored or run there:

    deskfarm admin restore /mnt/offsite/deskfarm --authority old/authority.pem
    deskfarm user add ann

Nothing appears until all has arrived. If it is interrupted, run it again. Each user who is added under their old name has their files and rights.

| Comes back | Doesn't |
|---|---|
| Files, with their schemas, reading options, owners and dates | The trash, and kept states: the next night is a full one |
| [Rights and groups](../docs/sharing.md), [quotas](../docs/quotas.md) and [snapshots](../docs/snapshots.md) | Profiles, PCs and the policy |
| The reports and logs of jobs that had ended | Unfinished jobs, job code, and the records of changes and reads |

`--moment NAME` takes an earlier file of `catalogues/`. If the backup has lost a chunk, the restore stops and names its file.
`--allow-damaged` then restores all the rest and exits 1, and `fsck` lists the files that can't be read.

It ends once each file has three copies and its tags, as a put does. Parity, and the tags of files that only snapshots have, follow in the background.

### Speed

`bench/loading`, once, on a busy server. The command had two cores, and three local peers two more. Each row adds to the one above.

| Seconds | Backup | With nothing new | Restore | `snapshot create` |
|---|---|---|---|---|
| One small file | 1.3 | 1.1 | 1.4 | 0.9 |
| 10,000 small files | 1.6 | 1.5 | 3.7 | 0.9 |
| 2 GB of claims | 7.1 | 1.7 | 10.5 | 0.9 |

All passes through the PC that runs the command. 60 TB of claims are about 14 TB as stored, or 31 hours at 1 Gb/s.
