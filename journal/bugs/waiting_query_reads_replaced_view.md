# A waiting query read a view that had been replaced

**Found by** a model, as a tester.

**How it showed.** A report waited for the night's job. It ran on the old view and the new rows, which never existed together.

**Cause.** A view's text goes into the statement at the submit, and its version was checked only then.

**Fix.** It is checked again when the wait ends. See [the entry on versions](../query-versions.md).

**Test.** `RepeatedStatementsIT.aWaitingQueryNeverReadsAViewThatHasBeenReplaced`.

**Cost.** Such a query fails, even if the view was replaced by the same text.
