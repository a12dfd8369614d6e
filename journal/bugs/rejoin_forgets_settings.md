# Joining again forgot what was set by hand

**Found by** a model, as fixer, by reading.

**How it showed.** The manual's way to bring a revoked PC back is to delete its key and join again. That wrote `peer.properties` anew, so an owner's `owner_command`, wait and memory allowance were silently gone.

**Cause.** `peer join` never read the file that it replaced.

**Fix.** It keeps every setting that has no option.

**Test.** `PeerOptionsTest`.

**Cost.** None. Comments in the file are still lost.
