# Copies on PCs that nobody could call counted

**Found by** a model, as an operator.

**How it showed.** Four laptops could call out, but took no connections. Repair had them fetch two copies of each chunk, and trimmed one that could be read. Five office PCs left, and `cat` failed while `fsck --quick` was clean.

**Cause.** A heartbeat was taken for proof that a PC could serve its copies.

**Fix.** [Seats dial each PC](../dial-backs.md). One that none can call has no session, and its copies are forgotten until it can be called.

**Tests.** `UncallablePeersTest`, and `PlacesIT` on real peers.
