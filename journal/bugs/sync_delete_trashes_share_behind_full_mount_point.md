# `sync --delete` trashes a share whose bare mount point was given as much

**Open. Found by** a model, as fixer of [the earlier cases](sync_delete_still_trashes_unmounted_share.md).

**How it shows.** A share has one day. While it is away, the export writes the next day into its mount point. `sync --delete` moves the stored day to the trash, and succeeds. The share itself keeps the file.

**Cause.** With no stored file left as a witness, `BareFolders` asks only whether the new files could stand for the lost ones. This listing is just that of a folder which keeps one day.

**Tried.** No fix was built. [The options that were weighed](../bare-folders.md) each miss cases or refuse sound exports. Remembering which folders were other file systems would catch real mounts, but not the rename that the test uses. Requiring a witness always would make every export that replaces all its files need `--mounted`.

**Test.** `WholeDaysIT.norDoesOneThatWasGivenAsMuchAsItsShareHad`, an expected failure.
