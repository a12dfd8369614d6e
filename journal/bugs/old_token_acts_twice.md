# An old token acted twice

**Found by** a model, as a tester.

**How it showed.** After 600 of a colleague's jobs, a repeated `UPDATE` raised the reserves again.

**Cause.** The token was forgotten with its job.

**Fix.** The table keeps it. See [the entry on tokens](../statement-tokens.md).

**Test.** `SpentTokensTest.aTableKeepsEveryTokenInFilesOfBoundedSize`, on a catalogue that has no jobs at all.

**Cost.** A table's tokens never expire.
