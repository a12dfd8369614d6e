# Quotients of 28 decimals overflowed their sum

**Found by** a model, as tester of the latest fixes.

**How it showed.** `sum` and `avg` of a guessed `DECIMAL(38,28)` failed past ten billion, and so did a comparison with a larger number. 0.4.0 read the column as `DOUBLE`.

**Cause.** `DecimalLosses` watched products and casts of guessed values, but not totals, or casts of whole numbers to a guessed type.

**Fix.** Both are losses if the type has under 14 whole digits, and take doubles.

**Test.** `GuessedDecimalsTest.quotientsOf28DecimalsMayBeAddedUpAndComparedWithLargeNumbers`.

**Cost.** A sum of values with over 24 decimals is a double. [Products of two long amounts](product_of_long_amounts_overflows.md) were mended later.
