# `get` missed a failed write

**Found by** a model, as tester of earlier leads.

**How it showed.** A disk failed writes for a moment, another program synced the draft, and `get` exited 0 with holes in the file.

**Cause.** Small chunks were closed unsynced, and synced later through a new descriptor. Linux tells that of no error which somebody has already seen.

**Fix.** Every descriptor that writes is synced before it is closed, by other threads. That goes for the header of `--merge` and for `--table` too.

**Test.** `CommandEdgesIT.getSyncsEveryChunkThatItWrites` counts the syncs. The fault itself needs root and a loop device.

**Cost.** One more sync for each chunk under 4 MB.
