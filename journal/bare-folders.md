# Telling a bare mount point from a new export

## The problem

`sync --delete` must trash what retention or a new export has removed, and not what an absent share hides. Two rules went by names and a third by amounts, and testers beat them all, since an export can write anything into the bare mount point.

## What is remembered

Each stored file has a `place`: a digest of the mount point that it lay below, and one each of the two folders that outlast its day: the nearest that is no day's or month's, and the nearest that is no year's either. It is in the store, so any PC has it, and it goes when the file does.

The invariant: a stored file leaves the table, removed or replaced, only if what is remembered of it rules out an absent share. Where nothing is remembered, rule 4 stands in.

A folder that lacks stored files passes if it has a witness: a stored file, not empty, whose version in the source is as it was stamped. Nothing that is written into a mount point can have that version. Without one:

1. **A mount point that is one no longer** is held back, whatever it has, and even if it has gone. Nothing is counted. A file that would be replaced is lost too, and is kept even without `--delete`.
2. **The very folder that had the files**, or their dated folders, has really lost them. It goes by inode and time of creation, since ext4 gives a new folder the inode that it has just freed.
3. **A day's folder** passes, since retention leaves those behind, and a real share there comes under 1. So does a month's, if its files have places and it is no mount point now. Otherwise it may be an archive that 0.4.0 loaded, as may an empty year.
4. **Any other** needs a new export that can stand for what is gone: as many days, and for undated files as many files or half their bytes.

The counting of 4 was to go, and had to stay. It is all that protects files stored by 0.4.0, a container's view of a share, and a folder that is swapped by a rename. So did the note of a *stray*, which a sync without `--delete` folds into the stamp of each file from a doubted folder. A stray counts for nothing until the folder passes, or `--mounted` vouches for it.

| To know a mount point by | Why not |
|---|---|
| Its device's number | Linux deals those of NFS and tmpfs anew at each mount, and a folder that is bound from the same disk has no other |
| Its device's name, or its server's | `/dev/sdb` changes with a restart, and PCs spell servers differently |
| Its whole path | Another PC would not know it |
| Its height above the file alone | A source that moves deeper into its disk would be refused |
| Its name in the source | It may lie above the source or behind a link, and a day may be synced alone |
| **Its last name and its height** (chosen) | A PC that calls it something else has only 4, until it has stored a file itself |

| Also weighed | Why not |
|---|---|
| Doubt every folder that has a new inode | Spark removes a folder and makes it again at each export |
| Believe only a survivor that was stored before the lost files | Under retention every survivor is newer |
| Hold a folder back if it loses days that others keep, and believe `_SUCCESS` (built, then replaced) | It misses a lone share, undated files and the top of the source, and Spark appends with that mark too |
| Refuse to remove more than some part of a folder | It refuses a shorter retention, which a witness proves sound |
| Give unchanged files their places at the first sync | It is a commit for every file, by users who may not write them all |

## The cost

Each file takes 8 bytes more on a seat, and 10 in a snapshot. A share that is retired or becomes a plain folder needs `--mounted` once. So does a source that was copied anew and cut to under half. [A folder that was never seen as a mount point](bugs/sync_delete_trashes_share_behind_full_mount_point.md) can still be lost.

It has not been timed. If any stored file is missing, each listing looks through all files once for each level, and at each folder's real path and attributes. Bind mounts on Linux are tested; NFS, SMB, Windows and macOS are not.
