# `sync --delete` trashed a share whose mount point had gone with it

**Found by** a model, as tester of a change, by reading. 0.4.0 has it too.

**How it showed.** An automounter removes the folder when it unmounts. `sync --delete` then trashed all of the share's files, and succeeded.

**Cause.** Only folders that the source had were judged.

**Fix.** Files [remember their mount point](../bare-folders.md), and one that has gone is held back too.

**Test.** `MountPointsIT.aMountPointMayVanishWithItsShare`.

**Cost.** A share that is retired needs `--mounted` once.
