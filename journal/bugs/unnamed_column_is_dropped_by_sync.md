# A table dropped a column with no heading

**Found by** a model, as a tester.

**How it showed.** Its values were left out, with exit 0.

**Cause.** Extra columns were sought by the header's names, and the schema calls this one `column3`.

**Fix.** `FileFit` goes through the file's columns by their places. An unnamed one may only be empty. See [loading tables](../loading-tables.md).

**Test.** `TableLoadingIT.aFileMustHaveJustTheTablesColumns`.

**Cost.** A file with pandas' unnamed index is now refused.
