# -nan made ratios text

**Found by** a model, as tester of tables.

**How it showed.** The greater of 9.5 and 10.5 was 9.5.

**Cause.** Only eight spellings of NaN and infinity were known.

**Fix.** They are read in any case, with either sign. See [the design](../column-facts.md).

**Test.** `GuessedTypesIT`, `TypesTest`
