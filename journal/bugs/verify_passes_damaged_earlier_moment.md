# `--verify` passed over earlier moments

**Found by** a model, as tester of the operator's tools.

**How it showed.** It exited 0 in silence, though a chunk that only an earlier moment needed had rotted.

**Cause.** It read only the chunks of the moment that it was writing, since it can't open the others.

**Fix.** A moment lists its objects in the clear, and has a checksum. Other chunks are checked without a key, and fetched again if the cluster has them. Moments that stay damaged are named, and `--verify` then exits 1.

**Test.** `BackupRunTest.whatOnlyEarlierMomentsNeedIsMendedOrNamed`.

**Cost.** Eight bytes for each object of each moment. For a moment of 0.4.0, neither a missing chunk nor a changed byte of its own can be noticed.
