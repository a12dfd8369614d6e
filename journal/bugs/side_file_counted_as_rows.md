# A side file's lines were counted as rows

**Found by** a model, as tester of tables.

**How it showed.** `schema.ini` beside the claims raised `count(*)`.

**Cause.** Any files made a table, with NULL for what each lacked.

**Fix.** `FolderColumns` refuses files that fall into groups with no column in common. Files with no rows don't count. See [the design](../column-facts.md).

**Test.** `FolderColumnsIT`, `QueryTablesTest`

**Cost and limits.** Such a folder needs a pattern.
