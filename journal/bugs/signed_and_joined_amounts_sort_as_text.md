# More spellings of amounts sorted by the alphabet

**Found by** a model, as tester of the fixes. Columns of `+1200`, `EUR950.00`, `950.00EUR`, `A$950.00` or `950 CR` raised no doubt, so `max` was wrong. Nor did `#DIV/0!` beside whole numbers of one length.

**Cause.** `UntypedSpellings` knew a currency only apart from its figure, and a credit only with two decimals. A plus always made a telephone number. An error that has a digit was a code, so its column passed for postcodes.

**Fix.** Those spellings raise the mildest doubt. Those that a code may have by chance [are outweighed by other codes](claim_numbers_taken_for_dates.md). An error counts as a word.

**Test.** Eleven rows of `TypesTest.aColumnIsJudgedFromAllItsValues`.

**Cost.** A list of dialling codes that has `+1242` is in doubt, and needs `--types`.

**Limits: a fix is impossible** from the values where every one is like `+950` or `+1234567`, which are also a dialling code and a telephone number, or like `EUR950`, which has the form of the policy `PEN950`. One zero, negative or middling amount among the signed ones raises the doubt.
