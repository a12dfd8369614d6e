# A day with no rows stopped every query on its folder

**Found by** comparing what 0.3.0 and 0.4.0 refuse among 116 variants of two files. It was the one file that was newly refused.

**Cause.** A header is shown to be one by the rows under it, and `driver_age,paid_cents` had none.

**Fix.** In a table, another file that has shown the same names counts. A lone row of several words is a header if one is spelt like `paid_cents`, or ends as a key's name does.

**Test.** `SchemasIT.aDayWithNoRowsIsReadWithTheOthersOrAlone`

**Cost.** A file of one record, with no header and no figure, such as `in_force,motor`, is read as empty. So it was in 0.3.0.

**Tried and undone.** `Gross Paid,Net Paid`, with no other file beside it, still needs `--has-header`. Taking any lone row of words for a header ended that,
but then the one record `al,bath` was counted as no rows, in silence (`HeadersTest.aLoneRowOfWordsIsNotTakenForAnEmptyTable`).
