# `sync --delete` trashes a share whose bare mount point was given as much

**Open** for a folder that no sync has seen as a mount point. **Found by** a model, as fixer of [the earlier cases](sync_delete_still_trashes_unmounted_share.md).

**How it shows.** A share has one day. While it is away, the export writes the next day into its mount point. `sync --delete` moves the stored day to the trash, and succeeds. The share itself keeps the file.

**Cause.** With no stored file left as a witness, `BareFolders` asks only whether the new files could stand for the lost ones.

**Fixed for real mounts.** Files [remember their mount point](../bare-folders.md): `MountPointsIT`. That leaves a folder that is swapped by a rename, a share that is mounted outside the sync's container, and one from which no sync since 0.4.0 has stored or compared a file. `--verify` ends the last of these.

**The rest is impossible.** The test renames `derby`, makes it again and writes a new day there. An export that keeps one day, and moves its last output aside, makes the very same calls, so no listing and nothing remembered can differ. For that export, `--delete` must trash the old day. Refusing both would make every export that replaces its folder, as Spark's does, need `--mounted` each night, and that would switch off the check for its real shares.

**Test.** `BareFoldersIT.norDoesOneThatWasGivenAsMuchAsItsShareHad`, an expected failure.
