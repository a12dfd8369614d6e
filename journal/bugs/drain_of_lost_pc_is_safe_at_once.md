# A PC that was off for three days was safe to wipe at once

**Found by** a model, as tester of the core. It had a file's only copies.

**Cause.** The catalogue forgets what a lost peer held, so its drain had nothing to wait for.

**Fix.** Until its inventory is known, a peer is taken to have every object that is short of copies. Its drain waits for
those, and `peer revoke` needs `--force` while an object has no copy. `fsck` says that a lost PC may have one.

**Test.** `DeparturesTest.aLostPeerIsNeededWhileItMayHaveWhatOthersLack`. It fails with the fix taken out.

**Cost.** One file that is lost for good holds up the drain of every lost PC, until it is purged or the PC is revoked by
force.
