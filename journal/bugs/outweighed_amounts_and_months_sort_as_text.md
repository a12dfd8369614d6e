# Amounts and months outweighed their own kind

**Found by** a model, as tester of the fixes. The `max` of `EUR950`, `EUR80`, `EUR7000` and `EUR1200.50` was `EUR950`. That of `1/2024` to `12/2024` was `9/2024`. Release 0.4.0 has it too.

**Cause.** [Codes may outweigh lookalikes](claim_numbers_taken_for_dates.md), and `EUR950` and `9/2024` counted as such codes, though they were the same amounts and months.

**Fix.** One amount with a currency in front and cents raises the doubt, whatever stands beside it. `1/2024` to `53/2024` all count as months or weeks, so only numbers that neither has can outweigh them.

**Tests.** Three rows of `TypesTest.aColumnIsJudgedFromAllItsValues`, and `TypeLawsTest.codesOutweighKeysThatLookLikeMonthsHoweverTheyAreCut`. Both took `9/2024` or `13/2024` for a code, and now use `54/2024`.

**Cost.** These have two readings, and now need `--types`: claim numbers such as `7/2024` if no more than half are past 53, and keys among which one is a currency's code with two or three decimals, such as `PEN1001.01`.
