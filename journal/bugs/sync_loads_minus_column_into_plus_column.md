# A table took `pv_-100` for `pv_100`

**Found by** a model, as a tester.

**How it showed.** The opposite shock was loaded into the column, with exit 0.

**Cause.** Names were matched without their layout, and only a folder's readers looked for a minus.

**Fix.** `FileFit` applies that test between each file and the table. See [loading tables](../loading-tables.md).

**Test.** `TableLoadingIT.aMinusInANameCounts`.

**Cost.** A header `Q-1` no longer loads into a column `q_1`, since `pv-100` can't be told from it.
