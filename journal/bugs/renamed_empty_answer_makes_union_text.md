# A stored empty column of another name makes text of a `UNION`

**Found by** a model, as fixer. It is what [that fix](stored_empty_column_makes_union_text.md) leaves: June's stored `salvage`, all NULL, meets May's `recovered`, and `max` is 9.00 for 200.00. DuckDB gives the same for those types.

**Cause.** A stored answer doesn't record that a column is all NULL, and is read to find out only if a typed column has the same name.

**Still open: there was no time.** The query that writes an answer should record it, which changes what a job commits. Reading every stored answer before each `UNION` was rejected on paper: it would double the reading of each night's outputs.

**Test.** `QueryEdgesIT.norOneThatWasStoredUnderAnotherName`, a known bug.
