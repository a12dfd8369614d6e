# An amount times two rates overflowed

**Found by** a model, as tester of a new user's first month.

**How it showed.** `sum(paid * fx * discount)` failed once a payment was about 10,000.

**Cause.** DuckDB keeps a product of 18-digit decimals at 18 digits, so 14 decimals left 4 whole ones.

**Fix.** A product of a guessed decimal gets up to 38 digits, or is a `DOUBLE` if it has over 24 decimals. [Guessed decimals](../guessed-decimals.md) has the design and the options.

**Test.** `GuessedDecimalsTest` and `QueryTypesIT.anAmountCanBeMultipliedByTwoRates`.

**Cost.** Such products use 128 bits. That was not timed.
