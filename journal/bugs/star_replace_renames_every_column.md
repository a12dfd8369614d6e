# A star with REPLACE renamed every column

**Found by** a model, as tester of tables and SQL.

**How it showed.** `SELECT * REPLACE (paid * fx AS paid)` named each column after that whole expression, so `ORDER BY paid` sorted by the old amount.

**Cause.** `SyntaxTrees` gives an edited item its old spelling as an alias, and did so to a star.

**Fix.** A star gets no alias. Products are no longer edited at all.

**Test.** `GuessedDecimalsTest.answersAsDoublesDo`, which compares the names too.

**Cost.** None.
