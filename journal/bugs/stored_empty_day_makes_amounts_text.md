# A stored empty day made a folder's amounts text

**Found by** a model, as tester of tables.

**How it showed.** After a holiday's answer was stored, `max(paid)` of the folder went by the alphabet.

**Cause.** An answer stores a column with no values as VARCHAR, and that type counted.

**Fix.** A file with no rows, or with no value in the column, adds nothing to its type. An answer has no facts about its values, so `OddAnswers` has it read where its type is at odds with its folder's. See [the design](../column-facts.md).

**Test.** `MixedColumnsIT`, `QueryTablesTest`

**Cost and limits.** Those answers are read again each time their folder is described.
