# A capped sum made every use of the amounts a double

**Found by** a model, as tester of the latest fixes.

**How it showed.** With `least(sum(paid), sum(paid) * 0.8)` in the statement, claims whose payments cancel passed `HAVING sum(paid) <> 0`. No release had it.

**Cause.** The fix for [rounded neighbours](guessed_sum_rounds_its_neighbours.md) read the column at fault as a `DOUBLE` at the scan, beneath all its sums and keys.

**Fix.** The cast stands on the operands that meet, and is to a `DECIMAL` wherever 38 digits allow. [Guessed decimals](../guessed-decimals.md) has the design.
The same casts keep `%` of a product exact, which DuckDB worked out on doubles.

**Test.** `GuessedDecimalsTest`: `noOtherExpressionMakesASumOrAKeyInexact` and `sumsThatMeetAreThoseOfExactArithmetic` are seeded, and the second compares with `BigDecimal`. Also `aRemainderOfAProductIsExact`.

**Cost.** More planning on the client. A few statements are refused, where the only place for a double is shared with another use.

**What failed.** I hoped to find a cast's operand by its place in the text, but the plan has none for columns. My first casts were kept for good, and rounded operands that a later cast had changed.
