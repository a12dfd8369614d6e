# A product of several large amounts overflows

**Found by** a model, as tester. `a * a * r * r` fails with DuckDB's overflow if `a` is near 1e11 and `r` has six decimals. Release 0.4.0 fails too. No answer is wrong, and the message asks for a cast.

**Cause.** `DecimalLosses` goes by types alone. A product that leaves 14 whole digits is thought to have room.

**Still open: there was no time.** Doubles for every such product would make [an amount times a rate inexact](product_of_long_amounts_overflows.md). A fix needs each column's range while the query is planned.

**Test.** `GuessedDecimalsTest.aProductOfSeveralLargeAmountsDoesNotOverflow`, a known bug.
