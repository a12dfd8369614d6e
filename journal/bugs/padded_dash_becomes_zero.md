# A padded dash became zero

**Found by** a model, as tester of tables.

**How it showed.** An unknown age in a padded report lowered the mean.

**Cause.** Any dash before two spaces was Excel's accounting zero.

**Fix.** The judge takes a dash for zero only with a currency sign. Getters and `--types` also take one that is padded on both sides. See [the design](../column-facts.md).

**Test.** `GuessedTypesIT`, `TypesTest`

**Cost and limits.** An accounting sheet without currency signs needs `--types` or `--number-columns`.
