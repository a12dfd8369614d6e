# Dates in folders' names compared as text

**Found by** a model, as a tester of SQL.

**How it showed.** `day >= '2024-02-01'` took the folder `day=2024-1-5` too.

**Cause.** Only months and days of two digits, and times with seconds and no zone, were known.

**Fix.** `FolderTexts` takes DuckDB's spellings. A load into a declared table now casts the folder's own text, or a code such as `2024-1-5` would have been respelled.

**Test.** `FolderValuesTest.aQueryReadsThemAsDuckDbDoes` and `StoredAnswersIT.aLoadKeepsAFoldersTextThatLooksLikeADate`.

**Cost.** Such columns change their type.
