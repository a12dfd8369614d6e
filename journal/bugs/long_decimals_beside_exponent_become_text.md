# Long decimals beside an exponent were text

**Found by** a model, as tester of the fixes. Fractions of 28 digits were `DECIMAL(38,28)`, whose [sum failed](long_quotients_overflow_their_sum.md) past ten billion. Long fractions beside `0E-18` or `NaN` were text. Release 0.4.0 read both as `DOUBLE`.

**Cause.** A `DECIMAL` was chosen whenever it just held the values, and a double was allowed to round a fraction only if it had 38 digits.

**Fix.** A guessed `DECIMAL` must leave 18 whole digits. A column with over 20 decimals is `DOUBLE`, and zeros that pad a fraction no longer count as digits that a double would lose. Long whole numbers still never are rounded.

Rounding every long fraction beside an exponent was tried. It broke the law of `TypeLawsTest` that different values stay different, so those of up to 20 decimals are still text there.

**Test.** `TypesTest.quotientsThatNoDecimalHoldsAreDoubles`.

**Cost.** Such values are equal if they differ only past the 17th digit. `--types` keeps them exact.
