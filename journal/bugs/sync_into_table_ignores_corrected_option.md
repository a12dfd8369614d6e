# A table ignored a corrected reading option

**Found by** a model, as a tester.

**How it showed.** With the right `--date-format` and `--reload`, the sync said "1 file unchanged".

**Cause.** The list of loads had no options.

**Fix.** It has them now, and `PutReadings` judges them as for a folder. `--keep-options`, which did nothing here, works. See [loading tables](../loading-tables.md).

**Test.** `TableLoadingIT.otherOptionsMakeAFileAChangedOne`.

**Cost.** The first sync of a table from 0.6.0 makes one more commit for each 2,000 files, and takes its own options for theirs.
