# Telling a bare mount point from a new export

## The problem

`sync --delete` must trash what retention or a new export has removed, and not what an absent share hides. Two rules went by names, and testers beat both, since an export writes the same names into the bare mount point.

## The rule

A folder that lacks stored files needs a witness: a stored file, not empty, whose version in the source is as it was stamped. Nothing that is written into a mount point can have that version.

Without one, what is there must be able to stand for what is gone: as many days, and for undated files as many files or half their bytes. The half is a choice: it lets an export come in fewer parts and shrink somewhat.

A sync without `--delete` judges folders too, and notes on each file from a bare one that it is a stray. Strays count for nothing later. The note is a bit that is folded into the stamp, so no format changes. It is cleared, after a comparison of bytes, once the folder passes or `--mounted` vouches for it.

| Weighed | Why not |
|---|---|
| Remember which folders were other file systems | It differs between PCs, knows nothing of files stored earlier, and misses a share that is swapped by a rename |
| Remember each folder's inode | Spark removes a folder and makes it again at each export |
| Believe only a survivor that was stored before the lost files | Under retention every survivor is newer |
| Hold a folder back if it loses days that others keep, and believe `_SUCCESS` (built, then replaced) | It misses a lone share, undated files and the top of the source, and Spark appends with that mark too |
| Refuse to remove more than some part of a folder | It refuses a shorter retention, which a witness proves sound |

## The cost

A mount point that is given as much as its share had passes: one day for one day, or one undated file for two of its size. A source that was copied anew and cut to under half needs `--mounted`. So does the first `--delete` of a source whose files are moved out once they are stored.
It has not been timed. Each listing now looks through the files of every folder, once for each level, if any stored file is missing.
