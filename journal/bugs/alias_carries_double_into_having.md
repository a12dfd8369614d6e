# An alias carried a double back into its `HAVING`

**Found by** a model, as tester of the latest fixes.

**How it showed.** With `sum(paid) AS bal ... HAVING bal - sum(rec) - sum(ded) <> 0` as a recursion's first rows, settled claims stayed open. No release had it.

**Cause.** The item was cast to `DOUBLE` where it stood, and DuckDB copies an item to each use of its alias. I had thought of that and judged it harmless, as I only thought of comparing the alias itself.

**Fix.** Such an item is cast in a `SELECT * REPLACE` around its own. So are the columns behind a `*` in a recursion's first rows, which were refused.

**Test.** `GuessedDecimalsTest.anAliasDoesNotCarryADoubleBackIntoItsSelect` and `answersAsDoublesDo`.

**Cost.** More trials for a recursion that starts with a `*`.
