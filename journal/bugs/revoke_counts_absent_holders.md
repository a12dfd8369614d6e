# `peer revoke` counted on holders that were absent

**Found by** a model, as tester of the core, by reading.

**How it showed.** A present PC with the only copy in reach could be revoked without `--force`, on the strength of copies that nobody could read. Shown with fake peers.

**Cause.** With no other holder present there was nothing to read, and that counted as done.

**Fix.** Such an object, unless parity can rebuild it, refuses the revocation. A drain copies it first.

**Test.** `DeparturesTest.aRevocationDoesNotCountOnAbsentHolders`.

**Cost.** While most PCs are off, revoking one that is on may need `--force`.

**On the way.** The same tester noted that `cat` said "no sound copy on any PC" while the holders were only lost. It now says that a lost one may have it.
