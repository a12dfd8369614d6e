# An erasure purged another user's trash

**Found by** a model, as tester of admitted and suspected bugs.

**How it showed.** Ann gave Bob an earlier version of her table, and later removed her own. His erasure purged hers from her trash.

**Cause.** The commit purged all that had the lineage, whatever its owner and name.

**Fix.** It purges only versions with the table's owner, and with its name or one that it was moved from. [The decision](../erasing-what-was-named.md).

**Test.** `ErasedVersionsTest.aRemovedTableStaysInTheTrashWhenItsCopyIsErasedFrom`, `nothingElseLosesARow`

**Cost.** An administrator's erasure now lists a former owner's trash, and leaves it.
