# A day of one ratio stopped every query

**Found by** a model, as tester of tables.

**How it showed.** A file whose only value was 0.3333333333333333 conflicted with its folder's doubles.

**Cause.** The rule for a double's long fractions held only within a file.

**Fix.** Long fractions and uneven decimals are facts of the one join. See [the design](../column-facts.md).

**Test.** `MixedColumnsIT`, `TypesTest`, `TypeLawsTest`
