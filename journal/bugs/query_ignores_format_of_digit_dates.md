# Queries ignored a format of digits alone

**Found by** a model, as tester of tables.

**How it showed.** With `--date-format yyyyMMdd`, dates were subtracted as numbers.

**Cause.** Scripts refused such a value without `--date-columns`, but the judge took it for a number.

**Fix.** It puts the column in doubt, and the refusal names `--date-columns`. See [the design](../column-facts.md).

**Test.** `OptionsAppliedIT`, `TypesTest`, `TypeLawsTest`

**Cost and limits.** An amount that happens to fit the format needs that option too.
