# A part lost its grants and its owner if one load lacked it

**Found by** a model, as tester of rights.

**How it showed.** One `put --replace` lacked a shared part. When it came back, its reader was shut out. A part that had been given away came back as the folder owner's, who then read it though it had been closed to her.

**Cause.** The folder's note of a missing part had only the names that it was closed to.

**Fix.** A shared or given folder stays, empty, as it does under `sync --delete`.

**Test.** `AbsentPartsTest`, `ClosedPartsTest`

**Cost.** Such a replacement is not just its source, which [refused sound work](leftover_folder_refuses_sound_work.md) at first. A single file's grants still end when it is missing.

**What failed.** The first fix put grants and the owner in the note. A tester broke it within the hour. A note in a trashed version kept a grant that `unshare` had taken away, and a rollback opened the part (`unshared_right_returns_with_rollback`). `unshare` of the missing name overlooked groups and snapshots, and refused a given part's owner (`unshare_of_missing_part_leaves_it_open`). And `share` didn't list it. A right outside the tree needs every rule a second time, so the notes again only close.
