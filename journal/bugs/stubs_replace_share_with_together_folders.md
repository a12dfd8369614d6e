# `sync --delete --together folders` stores a bare mount point's stubs over the share's files

**Found by** a model, as tester of [the fix that missed it](bare_mount_stubs_replace_shares_files.md).

**How it showed.** The sync said that the folder was no longer on its share, and still left 3 rows for 1,001.

**Cause.** With `--delete`, only the folder's name was faulted, which holds back no file of a step that is no day.

**Fix.** Each file that would be displaced is faulted, with or without `--delete`.

**Test.** `MountPointsIT.norDoesItReplaceTheSharesFiles`.

**Cost.** None.
