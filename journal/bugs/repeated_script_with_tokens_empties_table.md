# A script that was repeated with its tokens emptied a table

**Found by** a model, as a tester.

**How it showed.** On the second run its `CREATE OR REPLACE` or `DROP` acted again, and its `INSERT` was skipped. All exited 0.

**Cause.** A `CREATE`'s token lapsed at the table's next commit, and a `DROP` never looked at its own.

**Fix.** Every statement records its token with the table. A `DROP` leaves the tokens for the next table of that name. See [the entry on tokens](../statement-tokens.md).

**Test.** `RepeatedStatementsIT.aScriptGivesOneRunsRowsHoweverOftenItBegins` and `soDoesOneThatDropsItsOwnInput`.

**Cost.** One more request for each statement with a token. `IF NOT EXISTS` with a token is always a job, and needs the right to write.
