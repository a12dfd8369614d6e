# A table loaded files that Databricks or Delta had replaced

**Found by** a model, as a tester.

**How it showed.** A day that had been written twice counted twice.

**Cause.** Only data was staged, so the readers' objection never saw the markers or the log.

**Fix.** `SourceListing.logsOfTables` puts the whole listing to that same objection, and the days below such a folder are held back. Hidden files are now named too. See [loading tables](../loading-tables.md).

**Test.** `TableLoadingIT.filesThatALogMayHaveReplacedAreHeldBack`.
