# A union of two loaded tables loaded one source again

**Found by** a model, as a tester of the fixes to loading.

**How it showed.** After `CREATE TABLE AS` of both, a plain sync doubled the rows of one. 0.6.0 refused that sync.

**Cause.** The new table took over only one list of loads, and any list ended the refusal.

**Fix.** It takes over each. If a like branch has no list, it takes none. See [loading tables](../loading-tables.md#what-a-second-tester-found).

**Test.** `TableLoadingIT.aUnionLoadsNoBranchsFilesAgain`.
