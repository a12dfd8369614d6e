# A column of spaces was skipped

**Found by** a model, as tester of tables. `WHERE flag = ' '` found nothing, though `SELECT` gave the spaces.

**Cause.** The judge saw no values, so skipping took all for NULL. The query read them as text.

**Fix.** A column that is read as text has no range and is never all NULL.

**Test.** `SkippingFactsIT`, and the dirty columns of `ChunkSkipperTest`.

**Cost.** A column that is empty in every file skips nothing.
