# A token skipped a correction that a restore had undone

**Found by** a model, as a tester.

**How it showed.** After `snapshot restore`, the night's `MERGE` printed "committed" and did nothing.

**Cause.** Tokens were kept with jobs, and so didn't go back with the rows.

**Fix.** They are in the table's version. See [the entry on tokens](../statement-tokens.md).

**Test.** `RepeatedStatementsIT.aScriptGivesOneRunsRowsHoweverOftenItBegins` and `tokensGoWithTheRows`.

**Cost.** About 40 bytes of the seats' memory for each token.
