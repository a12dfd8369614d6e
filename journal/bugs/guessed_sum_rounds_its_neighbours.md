# A sum rounded the values beside it

**Found by** a model, as tester of tables and SQL.

**How it showed.** A `UNION` of `sum(premium)` and `max(qx)` showed qx as 0.00, and a recursion rounded each step to its first row's decimals.

**Cause.** A sum has 38 digits, so DuckDB cuts the decimals of whatever must share its type. Only products and percentiles were watched.

**Fix.** As for [products](widened_product_rounds_its_neighbours.md). [Guessed decimals](../guessed-decimals.md) has the design.

**Test.** `GuessedDecimalsTest.answersAsDoublesDo` and `aSumOfAmountsStaysExactBeside`.

**Cost.** At first every use of that column became a double, which was [a bug](capped_sum_makes_amounts_doubles.md).
