# Queries ignored a Parquet file's options

**Found by** a model, as tester of tables.

**How it showed.** Dates and amounts saved as text compared by the alphabet, though the put had their formats.

**Cause.** Only Java's getters applied them.

**Fix.** Scripts and `--table` use the same `PlainValues` as for CSV. For queries, the text columns that the options could concern are in doubt. See [the design](../column-facts.md).

**Test.** `OptionsAppliedIT`

**Cost and limits.** Without `--date-columns` or `--number-columns`, that is all of the file's text columns.
