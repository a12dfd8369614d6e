# 12 000 and 950- compared as text

**Found by** a model, as tester of tables.

**How it showed.** The largest of 900, `12 000` and 45 was 900.

**Cause.** The judge doubted these as a telephone number and an open range, but only a point or a comma made a column doubtful.

**Fix.** Whatever a number parser could read raises doubt. The refusal names `--number-columns`. See [the design](../column-facts.md).

**Test.** `MixedColumnsIT`, `TypesTest`, `TypeLawsTest`

**Cost and limits.** Age bands that end in `65-` can be grouped, but need `--types` to be sorted.
