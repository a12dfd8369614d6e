# `sync` sent chunks again from another mount point

**Found by** a model, as tester of the clients, by reading.

**How it showed.** A sync that was repeated with the same source under another path resumed nothing.

**Cause.** Arrived chunks were marked with their file's absolute path.

**Fix.** They are marked with its name in the source and its version, which is the same on every PC. Each chunk's digest is still compared.

**Test.** `SyncIT.whatArrivedIsNotSentAgainFromAnotherMountPoint`, which failed before.

**Cost.** A sync that was broken off under 0.4.0 sends its unfinished step again.
