# A kill for memory anywhere on the PC failed its scripts

**Found by** a model, by reading. A container that keeps hitting its own limit would fail every long task on its PC.

**Cause.** [The guard for the middle of a pipeline](killed_background_writer_commits.md) read the whole PC's count of kills.

**Fix.** It reads the count of the worker's own control group, which under systemd holds only the peer and its tasks.

**Test.** `OutOfMemoryKillsTest`, on made-up trees of both versions. No real kill was staged.

**Cost.** None. A kill in another task of the same peer still has the attempt made again.
