# Snapshots of folders

## The problem

Last quarter could not be run again. The trash keeps three days, a copy went through the user's PC, and a report named its inputs only as they were typed.

| Design | To make one of 60 TB | Verdict |
|---|---|---|
| A hidden copy of the tree, with its own holds (not built) | 1.9 million holds in one record, and every manifest again in each seat's snapshot | Four quarters would not fit. An object has one tag, and two files would claim it |
| Lists of differences on each folder (not built) | Nothing | Every change of a name, and the trash, would have to keep them |
| **New folders that point to the same files** | One map entry a file | Chosen |

A file counts its snapshots. When it is destroyed while that count is above 0, it keeps its holds. So making a snapshot touches no object.

On five local peers, `snapshot create` took 0.6 s for one file and 1.0 s for 200,000, of which about 0.6 s start Java. `list` took 0.8 s and `remove` 0.9 s. Each is one run.

## Kept by path, not by folder

Tied to the folder, a snapshot would have to forbid `rm` and `put --replace`, and its name in old reports would break at a `mv`. So it stays under the path that it was made at.

That makes rights the hard part, since someone else may take the name.

| Whose rights? | Fault |
|---|---|
| Those at its making | `unshare` would leave every old quarter open |
| Those at the path now | Removing a closed subfolder, or the folder, opens the snapshot |
| Those to all of the folder now, if its owner is the same, less whatever closed the parts that have left | Built first, and [it leaked](bugs/share_opens_purged_files.md) |
| Those at its making and now (not built) | A new colleague is shut out of a snapshot that has nothing but today's files |
| Each reader sees the files that are still in the folder (not built) | A part would pass for last quarter |
| **Those to all of the folder now; once anything of it has left, its readers can only become fewer** | The owner must share it by name |

## Versions

A version is a hash over names and the ids of contents, cached on each folder, so a submit pays only for what has changed. A report is matched to snapshots when it is asked for.
A list of files in each report would be 20 MB for a job on a million. The hash takes 22 bytes, but can't say which file differs.
