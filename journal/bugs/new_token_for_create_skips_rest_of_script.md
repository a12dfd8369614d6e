# A new token for a CREATE skipped the rest of its script

**Found by** a model, as a tester of the fixes to tokens.

**How it showed.** A refusal asked for a new token for a `CREATE OR REPLACE`. The table was made anew, and its `INSERT` and `UPDATE` were skipped with exit 0.

**Cause.** The new table inherited their tokens, though it had nothing of their work.

**Fix.** A repeat is refused if the statement that made its table has made it again since. Refusals now ask for new tokens for what follows too. A `CREATE` that is reworded isn't recognized, which is a known bug. See [the entry on tokens](../statement-tokens.md).

**Test.** `RepeatedStatementsIT.aStatementIsNotSkippedOnceItsTableHasBeenMadeAgain`.

**Cost.** 9 bytes in a `CREATE`'s token. A script that makes one table twice in the same words is refused on a repeat.
