# A file with Sept turned every file's dates into text

**Found by** a model, as tester of tables.

**How it showed.** After `3-Sept-24` arrived, a filter on the older files' dates found other rows.

**Cause.** Dates beside other text were taken for codes, as postcodes are.

**Fix.** Dates beside anything else are in doubt. The refusal names a file of each type. See [the design](../column-facts.md).

**Test.** `MixedColumnsIT`, `TypesTest`, `TypeLawsTest`

**Cost and limits.** `Sept` is still not read as a month.
