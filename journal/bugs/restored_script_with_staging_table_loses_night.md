# A script with a staging table lost its night after a restore

**Found by** a model, as a tester of the fixes to tokens.

**How it showed.** A script filled a staging table, copied it into a book, and emptied it. The book alone was restored. On the next run only the copy acted, on no rows, and all exited 0.

**Cause.** Tokens are each table's own. Nothing told an undone statement that its input had not gone back with it.

**Fix.** A token notes which of its user's statements had just read its table. While it stands, those are refused if they come to act again. See [the entry on tokens](../statement-tokens.md).

**Test.** `RepeatedStatementsIT.anUndoneStatementIsRefusedIfItsScriptHasEmptiedItsInput`.

**Cost.** 8 bytes for each such reader. For a statement with a token, the leader scans the remembered jobs, and the tokens of each table that it reads.
