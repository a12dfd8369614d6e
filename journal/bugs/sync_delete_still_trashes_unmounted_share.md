# `sync --delete` still trashed an unmounted share

**Found by** a model, as tester of the clients.

**How it showed.** Tonight's export wrote into a bare mount point one undated batch, or its day and a file that it rewrites each night, or a day that a plain sync stored first. Each time twenty files went to the trash, and it exited 0.

**Cause.** [The earlier fix](sync_delete_trashes_mount_point_with_new_day.md) took any stored name for proof of the share, and counted only days.

**Fix.** [Only a stored file that is untouched is proof](../bare-folders.md), and not one that was stored from the bare folder. `--mounted` settles a doubt.

**Test.** `BareFoldersIT.norDoesOneThatHasOnlyTonightsBatch`, `norDoesOneThatHasAFileWhichIsWrittenEveryNight` and `norDoesOneWhoseDaysWereStoredWhileTheShareWasAway`.

**Cost.** A folder that was written anew with much less in it needs `--mounted` once.
