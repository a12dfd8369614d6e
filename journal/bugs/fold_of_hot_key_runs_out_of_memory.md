# Folding one busy key ran out of memory

**Found by** a model, as tester of nightly use.

**How it showed.** With `--incremental`, a combiner that keeps the latest note failed on 1.5 million rows of one key; the plain job committed.

**Cause.** A longer text was appended to the total's buffer, and nothing was freed until the next key.

**Fix.** The buffer is compacted once it is over 64 KB and half of it is stale.

**Test.** `SoundJobsIT.foldingABusyKeyNeedsRoomOnlyForItsLatestText`

**Cost.** One comparison for each record folded.
