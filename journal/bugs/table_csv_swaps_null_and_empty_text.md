# get --table wrote empty text as NULL

**Found by** a model, as tester of SQL.

**How it showed.** A stored answer's empty text came out as an empty field.

**Cause.** The export had only the value, without its quotes.

**Fix.** `RowInput.isEmptyText` tells them apart, for the export and for queries. See [the design](../column-facts.md).

**Test.** `FetchedTablesIT`

**Cost and limits.** A NULL in a table of one column is still `""`, since `put` and pandas drop an empty line.
