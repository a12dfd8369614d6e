# A slow home queued its next range out of the others' reach

**Found by** `UnevenPcsTest`, once other changes had given its seeds new runs.

**Cause.** The first reduces to finish are the quickest. If they took under a second, every home was told to queue its next range, even one that was five times slower, and a queued range can't be taken.

**Fix.** A home whose running reduce is late queues nothing. In 30 seeds, slow PCs were given 56 of their 90 second ranges before, and none after. It was not timed on real peers.
