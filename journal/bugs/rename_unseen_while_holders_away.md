# `sync` missed a rename while the old file was out of reach

**Found by** a model, as tester of the clients.

**How it showed.** Once, with 9 of 12 PCs off: the rows counted twice from then on.

**Cause.** A failed read of the stored file passed for a difference.

**Fix.** Only bytes that were seen to differ clear a file whose size and first checksum agree.

**Test.** `SyncDurabilityIT.aRenameIsCaughtWhileTheOldFileIsOutOfReach`.

**Cost.** None.
