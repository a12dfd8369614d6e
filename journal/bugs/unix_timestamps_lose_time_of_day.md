# Unix times lost their time of day

**Found by** a model, as tester of tables.

**How it showed.** `Tue May 07 13:45:10 UTC 2024` became a DATE, even under `--types`.

**Cause.** The time was looked for only at the end, and the date's pattern read and dropped it.

**Fix.** The pattern's time and zone are kept. A zone such as CST leaves the column in doubt. See [the design](../column-facts.md).

**Test.** `GuessedTypesIT`, `TypesTest`, `TypeLawsTest`
