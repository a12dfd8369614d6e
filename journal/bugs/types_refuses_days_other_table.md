# `--types` refused a day's second table

**Found by** a model, as a tester of the fixes to loading.

**How it showed.** `premiums.csv` was taken for `claims.csv` with `paid` renamed, which stopped a nightly sync. No release had it.

**Cause.** Sharing most columns was enough.

**Fix.** A header that came on the same day as the other, or that the folder has already, is another table's. See [loading tables](../loading-tables.md#what-a-second-tester-found).

**Test.** `DeclaredColumnsIT.aTableThatIsMuchLikeAnotherMayLackIt`.
