# A new cluster's nightly backup deleted the only copy of everything

**Found by** a model, following the manual as an IT lead. Every PC was destroyed, and a new cluster founded. `admin backup --prune` ran before
the restore, as cron would run it. It exited 0, and left none of 543 MB.

**Cause.** Nothing tied a folder to a cluster. The empty store's moment became the latest, and pruning deleted the others with all their objects.
Even without `--prune`, a restore then chose the empty moment, and said that the right key was wrong.

**Fix.** A backup is refused if the folder has moments, none was sealed under this cluster's authority, and it has none of this cluster's objects.
A restored cluster has the same objects, so it carries on in the folder without copying them again. A marker file would have changed the format; the sealer's certificates were there already.

**Test.** `BackupIT`.

**A second hole.** That fix let a cluster that was restored as a drill prune the real one's moments. Nothing tells a drill from a true successor, so `--prune` is refused while any moment is another cluster's.

**Cost.** One piece of each moment is read. After a real restore, somebody deletes the old moments once.
