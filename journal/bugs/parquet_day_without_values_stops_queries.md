# A Parquet day with no values stopped every query

**Found by** a model, as a tester from the outside.

**How it showed.** pandas saved an empty column as DOUBLE, and even `count(*)` of the folder was refused.

**Cause.** A column's type counted though it had no values.

**Fix.** The footer's counts of nulls mark it as all NULL, and it takes the others' type. See [the design](../column-facts.md).

**Test.** `MixedColumnsIT`

**Cost and limits.** A footer with no counts of nulls still conflicts.
