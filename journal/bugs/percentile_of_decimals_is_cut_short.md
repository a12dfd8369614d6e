# A median was cut to its file's decimals

**Found by** a model, as tester of a new user's first month.

**How it showed.** The median of 0.6 and 0.7 in a CSV file was 0.6.

**Cause.** The column is judged to be a `DECIMAL`, and DuckDB's percentiles keep a decimal's scale.

**Fix.** `median`, `quantile_cont` and `mad` take a guessed decimal as a `DOUBLE`. [Guessed decimals](../guessed-decimals.md) has the design and the options.

**Test.** `GuessedDecimalsTest` and `QueryTypesIT.percentilesOfGuessedDecimalsKeepTheirFractions`.

**Cost.** Those answers are now doubles.

**What failed, or was passed over.** My first version missed `paid.median()`, which has no argument in the syntax tree. The test showed it, and it is now refused.
