# `--keep-options` kept nothing once old days were archived

**Found by** a model, as a tester of the fixes to loading.

**How it showed.** -999 was loaded as an amount.

**Cause.** Options came only from files that the source still had.

**Fix.** If it has none, they come from the table's latest.

**Test.** `TableLoadingIT.optionsAreKeptThroughArchivingAndCanBeCorrectedInARemadeTable`.

**Cost.** A second source with fewer options needs `--drop-options` once.
