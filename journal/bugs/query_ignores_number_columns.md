# Queries ignored --number-columns

**Found by** a model, as tester of tables.

**How it showed.** `1.035` in another column was 1035 to a query and 1.035 to a script.

**Cause.** Each reader looked the lists of columns up for itself.

**Fix.** All ask `ColumnReading`. In a column that is left out, a value that depends on the mark is in doubt. Reading it with a point instead would turn 13.750 thousand into thirteen. See [the design](../column-facts.md).

**Test.** `OptionsAppliedIT`, `TypesTest`, `TypeLawsTest`
