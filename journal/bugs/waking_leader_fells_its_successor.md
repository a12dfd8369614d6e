# A former leader that woke felled its successor

**Found by** a model, in the logs of 100 peers.

**How it showed.** Eleven seconds after a failover, the new leader stood down as taking no connections. All eight probes of it had been answered within 0.1 s.

**Cause.** The seats had probed the old leader too, as it fell asleep. It answered when it woke, and that overwrote the note that the later probe had been answered.

**Fix.** Only the latest probe's answer counts.

**Test.** `LeaderProbeTest`.
