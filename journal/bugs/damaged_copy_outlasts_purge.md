# A damaged copy outlasted the purge of its file

**Found by** a model that read the code, and shown with a leader and modelled peers.

**How it showed.** A copy that had been set aside stayed on a present PC for up to a minute after the purge.

**Cause.** The catalogue doesn't list such copies, so the leader deleted one only when its peer offered it.

**Fix.** Each present peer that has set anything aside is told of every purged chunk. A PC that was off still offers its copy, about a minute after it starts.

**Test.** `TrimmerTest.aPurgeDoesNotWaitUntilADamagedCopyIsOffered`.
