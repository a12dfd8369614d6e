# A table rounded a value from a folder's name

**Found by** a model, as a tester.

**How it showed.** `excess=12.5/` went into an `INTEGER` column as 13.

**Cause.** The put tested only values within files, and the load cast the rest.

**Fix.** `FileFit` has the put's judge read the folder's value as that type. See [loading tables](../loading-tables.md).

**Test.** `TableLoadingIT.aValueInAFoldersNameMustFitToo`.
