# The hidden filename joined the whole row

**Found by** a model, as a tester of SQL.

**How it showed.** `count(DISTINCT t)` counted a row once for each file, and `COLUMNS('a')` had a column more.

**Cause.** It was left out of a plain `*` only.

**Fix.** Whole rows and patterns are spelled with stars first.

**Test.** `StoredAnswersIT.filenameBindsWhereDuckDbsDoesAndIsNoPartOfARow`.

**Cost.** Beside `filename`, these are refused: `#1`, a pattern that renames by its groups, and a table's alias that also names a value.
