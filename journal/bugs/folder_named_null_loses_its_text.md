# The folder of Mr Null lost its text

**Found by** a model, trying faults that other systems' users have reported.

**How it showed.** `holder=Null` was read as NULL.

**Cause.** The word was NULL in any case of letters, and in any column.

**Fix.** As in DuckDB 2.0, it is text in a column of texts, and NULL in any other.

**Test.** `FolderValuesTest.aQueryReadsThemAsDuckDbDoes`.

**Cost.** A Java job has no table's type to go by, and gets the word. A load refuses it for a column of numbers.
