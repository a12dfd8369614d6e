# A restored twin took a file's rows

**Found by** a model, as a tester of SQL.

**How it showed.** Of two paths with one stored file, a query gave all the rows to one.

**Cause.** `Tables.withAllChunks` found each file again by its first chunk alone.

**Fix.** It goes by the path, and checks the first chunk.

**Test.** `StoredAnswersIT.twoPathsOfOneStoredFileEachHaveItsRows`.

**Cost.** None.
