# `--verify` missed damage to moments of 0.4.0

**Found by** a model, as fixer, from a lead. Neither a flipped bit in such a moment nor the loss of a chunk that only it needed was noticed.

**Cause.** They have no checksum or list of objects, and a backup has no key to open them.

**Fix.** The first backup to meet them notes their checksums and the folder's objects in `inherited`.

**Test.** `BackupRunTest.damageToAMomentOfVersion1IsNoticed`.

**Cost.** They are all read once. Earlier damage still shows only in a restore, and a lost chunk counts against each of them.
