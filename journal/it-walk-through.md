# An IT lead's commands, through changes of leader

Each of these has its own tests. This was one pass through all of them on a local cluster of eight peers, in release 0.4.0, to see that they hold together.
The leader was killed five times, once during a `sync` and once as a backup began. Each figure is one whole command, in seconds, on 32 cores at a load of 100 to 200.

| | 1 MB | 1 GB |
|---|---|---|
| `sync`; again, with nothing new | 4.0; 1.7 | 16.0; 2.0 |
| `sync`, with the leader killed | | 17.2 |
| `share`; `unshare` | 2.0; 1.7 | 2.2; 3.4 |
| `ls`, `get`, `sql` and `run`, refused to a colleague | 1.2 to 1.9 | 1.2 to 2.3 |
| `snapshot create` | 2.4 | 2.5 |
| The risk job on that snapshot, after a file was purged | 2.0 | 4.7 |
| A put that is refused for its quota | 1.4 | 1.8 |
| `admin backup`; again; with `--verify` | 2.4; 2.7; 2.5 | 4.9; 2.1; 3.8 |
| `admin backup`, with the leader killed | | 12.2 |
| `peer revoke`, with 2 GB stored | | 8.0 |
| `admin restore` of 2 GB, into five new peers | | 15.1 |

The risk job gave one digest on the folder, on its snapshot and after the restore. Rights and the quota held in the new cluster, and its authority's key did not open the backup.
No fault was found. S3 and the alert rules were not part of this pass.

`DELETE` and `--erase` are not built, and both are refused. `rm --purge` names the snapshots that still hold a file, but neither the outputs that were made from it nor the PCs that have yet to delete it.

## A second pass, with S3 and sealed seats

A model that had written none of it followed the manual on seven peers, joined as real PCs are. The leader was killed during each part.
Each figure is one whole command, in seconds, on eight shared cores at a load of up to 300, so they are upper bounds.

| | 1 MB | 2 GB | 2 GB, leader killed |
|---|---|---|---|
| `sync` of a folder; again | 3.7; 1.1 | 7.5; 0.7 | 10.4, or 38.4 as twelve days |
| `sync` from MinIO | 4.5 | 15.9 | 24.6, as twelve days in two parts |
| `snapshot create` | 3.7 | 1.8 | 1.9 |
| A sync that is refused for its quota | 1.4 | 1.7 | |
| `admin backup` | 8.8 | 20.3 | 19.1 |
| `admin restore` | 11.7 | | 28.3 |
| `peer revoke` | | | 11.0 |

The undisturbed sync took 11.5 CPU seconds a gigabyte, so the target of 8 is still missed.
Six kinds of failing key command left the seats' logs as they were. With every key lost, `admin recover` brought back the last put.

It found [a backup that deleted the only copy](bugs/new_cluster_prunes_only_backup.md), and [a trap in the steps for changing a key](stolen-desktops.md#a-restart-is-not-a-start).
