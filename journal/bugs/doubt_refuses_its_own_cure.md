# A doubtful column refused what its refusal advised

**Found by** a model, as tester of tables and SQL.

**How it showed.** `paid::DECIMAL(10,2) = 45`, `paid <> '#DIV/0!'` and `AS t(age, dx, big_dx)` were refused, and so was a `TRY_CAST` in a correlated subquery.

**Cause.** A written cast passed for DuckDB's own, which rounds. Any constant with a digit passed for a number. A name was searched for in the statement's text.

**Fix.** A statement that is refused only for a cast is checked again with its written casts labelled. Text that starts with `#` is a word. Names in two cases are free once the alias list covers both.

The plan's reader notes the columns through which a subquery sees the rows around it, and DuckDB's own groups and joins on them pass, until the subquery ends.

**Test.** `QueryEdgesIT` and `QueryTablesTest.aDoubtfulColumnIsUsedOnlyAsItsDoubtAllows`.

**Cost.** One more planning of such a statement.

**What failed, or was passed over.** Letting every grouping pass would count 12.5 and 12.50 as two. A trial with the casts cut out would let the optimiser drop a misuse beneath one. The first draft never read its own switch for written casts.
