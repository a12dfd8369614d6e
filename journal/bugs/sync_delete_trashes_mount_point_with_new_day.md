# `sync --delete` trashed a branch whose bare mount point had one new file

**Found by** a model, as tester of the clients.

**How it showed.** Tonight's export wrote into the mount point of an unmounted share, and twenty earlier days went to the trash. An empty `NOT_MOUNTED` did the same to undated files.

**Cause.** [The earlier fix](sync_delete_trashes_unmounted_subfolder.md) took any dated file, or any file at all, for proof of the share.

**Fix.** A folder with none of its stored files must have as many days as it had, and a file that could be one of its tables.

**Test.** `BareFoldersIT.norDoesAMountPointThatHasOnlyTonightsDay` and `norDoesOneThatHasOnlyAMarker`.

**Cost.** A folder whose days were all replaced by fewer needs `deskfarm rm`. An undated table written into a bare mount point still passes for a new export, which it may be.
