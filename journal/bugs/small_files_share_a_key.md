# The reader of a small file could open its closed neighbours

**Found by** a model, as fixer of [the put's one key](one_key_opens_whole_put.md).

**How it showed.** In a test in one process, the key that came with one small file opened the others in its object.

**Cause.** Up to 128 files were compressed and sealed as one frame.

**Fix.** Inside that frame, each is now compressed and sealed by itself, under a key that only the put's key gives (`Enclosures`). The object's own seal stays, so repair, parity and the check of seals are as they were. A lone file is not enclosed.

**Test.** `HandedOutKeysTest.aSmallFilesKeyOpensNoNeighbour`, `RightsIT.smallFilesOfOneFolderShareAnObjectButHaveKeysOfTheirOwn`

**Cost.** 32 bytes for each small file, and what compressing them together saved. The leader works out one more HMAC for each that is opened.

**Files of earlier releases.** Whoever can decode one of them has decoded its neighbours, so no choice of keys can part them. `put --replace` no longer calls them unchanged, and so stores them again.
Doing that unasked needs a client that may read them all, and would change their versions and miss their snapshots. Refusing their readers would close files that 0.4.0 opened.
Nor can a peer serve only one file's bytes: it has no key, and the seal covers the whole frame. Giving it the keys would undo what protects a stolen PC.
So a fix is **impossible** while those bytes stay as they are and clients decode them. Two fixes remain, for which there was **no time**: the leader decodes each such frame for its reader, or a job of the cluster's own stores the files again under their old versions, in snapshots and the trash too.
These were thought through and not built. The bug is open as `old_small_files_share_a_key`: `HandedOutKeysTest.norDoesThatOfOneThatAnEarlierReleaseStored`.

**Passed over.** A section and a key for each file. The check of a copy's seal would then need all its files' keys, and a reader of a folder one fetch for each file.
