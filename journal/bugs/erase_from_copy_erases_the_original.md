# An erasure from a copy reached the original

**Found by** a model, as tester of declared tables.

**How it showed.** An earlier version of `/claims` was restored as `/scratch`. Erasing a key there also erased it from `/claims` and its snapshot.

**Cause.** Both had one lineage, and the client rewrote every version that had it, in either direction.

**Fix.** A version that returns beside its table starts a branch. Each snapshot belongs to at most one live table, and keys go only from that table to it. [The decision](../erasing-what-was-named.md).

**Test.** `ErasedVersionsTest.aCopyFromTheTrashIsATableOfItsOwn`, `nothingElseLosesARow`

**Cost.** Copies are only listed, so their owners must purge them.
