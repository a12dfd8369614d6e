# A column kept in folders' names was NULL

**Found by** a model, as tester of tables.

**How it showed.** A filter on `region` missed the files under `region=north/`.

**Cause.** Only downloads checked folders' names.

**Fix.** Queries and downloads share `FolderColumns`, and a query that uses the column is refused. See [the design](../column-facts.md).

**Test.** `FolderColumnsIT`, `QueryTablesTest`
