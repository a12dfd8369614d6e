# Rows of NULLs vanished from a fetched table

**Found by** a model, as tester of tables.

**How it showed.** An extract of four rows had two after `get --table` and `put`.

**Cause.** A row of delimiters is left out as a sheet's padding, and no option kept it.

**Fix.** `--allow blanks` keeps it, and `get --table` notes that option on a file that has such rows. See [the design](../column-facts.md).

**Test.** `FetchedTablesIT`

**Cost and limits.** Another program's file, or a copy that has lost the note, still needs the option. The put doesn't yet say how many rows it left out.
