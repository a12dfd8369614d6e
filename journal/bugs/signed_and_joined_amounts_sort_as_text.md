# More spellings of amounts sorted by the alphabet

**Found by** a model, as tester of the fixes. Columns of `+1200`, `EUR950.00`, `950.00EUR`, `A$950.00` or `950 CR` raised no doubt, so `max` was wrong. Nor did `#DIV/0!` beside whole numbers of one length.

**Cause.** `UntypedSpellings` knew a currency only apart from its figure, and a credit only with two decimals. A plus always made a telephone number. An error that has a digit was a code, so its column passed for postcodes.

**Fix.** Those spellings raise the mildest doubt. Those that a code may have by chance [are outweighed by other codes](claim_numbers_taken_for_dates.md). An error counts as a word.

**Test.** Eleven rows of `TypesTest.aColumnIsJudgedFromAllItsValues`.

**Cost.** It [refused ordinary codes](door_counts_taken_for_amounts.md) and [let some amounts outweigh others](outweighed_amounts_and_months_sort_as_text.md), and was narrowed.

**Limits.** [Amounts that all look like codes](amounts_spelled_as_codes_sort_as_text.md).
