# One bad sector stopped a whole restore

**Found by** a model, as tester of the operator's tools.

**How it showed.** `--allow-damaged` restored nothing, and `--verify` replaced nothing. Neither named a file.

**Cause.** Only a missing file or wrong bytes counted as damage.

**Fix.** Any failed read does, except a denied one. A restore believes it only if it repeats while the moment's file still reads.

**Test.** `BackupRunTest.aBadSectorCostsOneChunk`.

**Cost.** A read that fails by chance makes a backup copy that chunk again.
