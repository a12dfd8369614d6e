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
