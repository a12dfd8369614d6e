# A product of two long amounts overflowed

**Found by** a model, as fixer. `sum(a * b)` failed for amounts of nine whole digits and twelve decimals, as in 0.4.0. On doubles it has an answer.

**Cause.** A product with 24 decimals was thought to have room, at 14 whole digits.

**Fix.** One with over 20 decimals takes doubles if both factors come from columns of over 18 digits (`DecimalLosses`). Doubles for every such product were rejected: an amount times a rate would no longer be exact.

**Test.** `GuessedDecimalsTest.aProductOfTwoLongAmountsDoesNotOverflow`.

**Cost.** Such a product is a double even if these rows' values would fit. Any other that outgrows 38 digits still fails loudly, and DuckDB's message asks for a cast.
