# A restored snapshot was not on record

**Found by** a model, as tester of rights and quotas.

**How it showed.** `admin changes` had no line for a restore, and called a refused one "make snapshot".

**Cause.** The leader logs it as another kind of record, which fell to a switch's default.

**Fix.** Both are described. The switch has no default, so a new kind must be named there.

**Test.** `ErasureRequestsIT.aKeptSnapshotStaysKeptAndATwinFromTheTrashIsListed`

**Cost.** None.
