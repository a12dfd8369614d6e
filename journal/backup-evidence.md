# A backup that acts only on evidence

## The problem

Testers found eighteen bugs in backup and restore. In most of the losses, a command exited 0 and left a folder that could not be restored.
It believed its lock, its path, a file's name, and that a failed read meant "nothing there".

The rule now is that exit 0 means that this moment restores, and nothing is deleted, overwritten or called lost without evidence. The options were weighed on paper, and only those in bold were built.

## Keeping two runs, and two folders, apart

| Option | Verdict |
|---|---|
| Look at the lock and the folder again before each change | A sleep between the look and the change defeats it |
| Lock by creating a file | A killed run blocks the next, and a lock that expires can expire under a sleeper |
| Prune only files older than the run's start | It trusts clocks, and a new moment can need an old chunk |
| **Each change is a rename through the run's own subfolder, which the next run takes away** | The file system makes the check and the change in one step. It also fails on a bare mount point or another disk, with no further code |

The lock stays, so that a healthy run isn't ended by the next night's. This rests on atomic renames between folders. It was tried on a local disk and bind mounts, and not on NFS or SMB.

## Whose moment is it?

| Option | Verdict |
|---|---|
| The authority | A recovery keeps it |
| The epoch too | Every recovery would stop pruning, even one that lost nothing. Seats that are put back to old disks keep their epoch |
| **The era and its count of commits** | It asks the real question: has this catalogue every commit that the moment has? Tags had the test already |

## Finding rot

| Option | Verdict |
|---|---|
| Read everything | 31 hours for 14 TB |
| Note each check in the file's date | It disturbs whatever copies the folder on |
| Keep a cursor | One more file that can be lost |
| **Thirty shares by hash, taken in turn by the moment's number** | No state. A folder of up to 1 GB is read whole |

## Testing

Every operation goes through `Share`. `BackupFaultsTest` fails each one in turn, before and after its effect, leads the path elsewhere from each one on, runs a second backup at each one, and interleaves two at random.

## Left

A mistaken `rm -r` followed by `--prune` still deletes the backup's copy, since that can't be told from an erasure. The trash has the files for three days.
