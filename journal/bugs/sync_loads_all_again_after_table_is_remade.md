# A sync loaded every file again after the table was made anew

**Found by** a model, as a tester.

**How it showed.** After `CREATE OR REPLACE TABLE t AS FROM t`, a nightly `sync --keep-both` doubled all rows and exited 0.

**Cause.** The new table had no list of loaded files.

**Fix.** `LoadLedger.inherited` hands on the list of the version that the query read, also to a copy with another name. See [loading tables](../loading-tables.md).

**Test.** `TableLoadingIT.aTableThatIsMadeAnewKeepsItsLoadsAndCorrections`.

**Cost.** The rewritten rows no longer name their files, so `--reload` of those is refused. Each such copy holds the list again in the seats' memory.
