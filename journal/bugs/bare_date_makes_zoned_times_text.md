# One bare date made zoned times text

**Found by** a model, as tester of tables.

**How it showed.** Times with offsets were sorted by their clocks' faces.

**Cause.** DATE joined only with TIMESTAMP.

**Fix.** It joins with TIMESTAMPTZ too, as midnight in UTC. Times with and without offsets are in doubt. See [the design](../column-facts.md).

**Test.** `MixedColumnsIT`, `TypesTest`, `TypeLawsTest`
