# Amounts padded past 20 decimals were doubles

**Found by** a model, as tester of the fixes. `1234567.100000000000000000000000000000` was `DOUBLE`. Release 0.4.0 kept it exact.

**Cause.** [The rule for quotients](long_decimals_beside_exponent_become_text.md) counted the decimals that were written, zeros too.

**Fix.** `ValueJudge` drops zeros past the 20th decimal, if nothing else stands there. Such a column is `DECIMAL(38,20)`.

**Rejected.** Keeping all 30 decimals, as 0.4.0 did. That leaves 8 whole digits, so a larger amount, and every sum, would still be a double.

**Test.** `TypesTest.zerosThatPadAnAmountPast20DecimalsLeaveItExact`.

**Cost.** A query prints fewer zeros than the file has.
