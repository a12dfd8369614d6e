# A file of one line was loaded as an empty day

**Found by** a model, as a tester.

**How it showed.** A branch's only payment, with no header, was dropped. With `--reload`, a line of error replaced a day's rows.

**Cause.** Names were checked only in files with rows.

**Fix.** They are checked in every file that has any. See [loading tables](../loading-tables.md).

**Test.** `TableLoadingIT.aFileMustHaveJustTheTablesColumns`.
