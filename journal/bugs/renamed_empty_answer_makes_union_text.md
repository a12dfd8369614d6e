# A stored empty column of another name made text of a `UNION`

**Found by** a model, as fixer. It is what [that fix](stored_empty_column_makes_union_text.md) left: June's stored `salvage`, all NULL, met May's `recovered`, and `max` was 9.00 for 200.00. DuckDB gives the same for those types.

**Cause.** A stored answer doesn't record that a column is all NULL, and was read to find out only if a typed column had the same name.

**Fix.** Before a `UNION` over answers with text, the planner binds the statement as they are, and as if that text were all NULL (`QueryPlanner.dependsOnEmptyTexts`). If the casts to text differ, or only one binds, the answers are read.

**Rejected,** on paper. Having the query that writes an answer record it changes what a job commits, and does nothing for 0.4.0's answers. Reading every answer before each `UNION` would double the reading of each night's outputs.

**Test.** `QueryEdgesIT.norOneThatWasStoredUnderAnotherName`, and `QueryEdgesIT`'s other tests of empty columns.

**Cost.** Such a statement is bound once more, and a few times if it casts anything to text. A `UNION` of an answer's real text with numbers reads its answers twice. Neither was timed.
