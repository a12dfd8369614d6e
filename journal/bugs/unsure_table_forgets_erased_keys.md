# A table with none of its erased keys vouched for a snapshot

**Found by** a model, as tester of the fixes to erasure and recovery.

**How it showed.** After a lost `_dead-` file was given up, the `-unsure` table was moved into place. `--release` left the erased row in the snapshot, `table erasures` said that nothing remained, and an `INSERT` took the key. A lost `_erased-` file gave the same false report.

**Cause.** The fix that lets a table give up a lost file kept the erasures' ids without their keys, and snapshots are compared by ids.

**Fix.** The `-unsure` table gets twins of the files of keys. A table that has lost some marks its erasures as `keyless`, and credits no snapshot with them. See [the design](../erasing-what-was-named.md).

**Test.** `RecoveredTablesTest.partsThatAreSetAsideKeepTheErasedKeys` and `aTableNotesTheErasuresWhoseKeysItHasLost`.

**Cost.** A new field in the lineage. A snapshot that lacks a keyless erasure stays listed until it is removed.
