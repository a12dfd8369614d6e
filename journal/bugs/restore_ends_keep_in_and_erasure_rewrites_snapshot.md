# A restore ended `--keep-in`

**Found by** a model, as tester of the operator's tools.

**How it showed.** After the table was put back to an earlier snapshot, or recovered from tags, the next erasure rewrote the spared one.

**Cause.** Only the table's head noted the hold, by path, and only the client looked at it.

**Fix.** The snapshot notes it too, and the seats refuse such an erasure. Holds of 0.6.0 are copied there on loading. A recovered snapshot is another live table, and so is never rewritten. [The decision](../erasing-what-was-named.md).

**Test.** `ErasedVersionsTest.theSeatsRefuseToEraseFromASparedVersionWhateverBecameOfItsTable`, `ErasureRequestsIT.aKeptSnapshotStaysKeptAndATwinFromTheTrashIsListed`

**Cost.** A hold that 0.6.0 released before any erasure comes back, if a snapshot was made while it lasted.
