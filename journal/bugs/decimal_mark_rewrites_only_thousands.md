# `--decimal-mark .` rewrote only amounts of 1,000 or more

**Found by** a model, as tester of input files.

**How it showed.** `($1,950.00)` reached a script as -1950.00, and `($310.25)` as written. A total of -109.75 came to -749.50.

**Cause.** `Numbers.respell` looked only at values with a comma or a group mark.

**Fix.** Any amount with brackets, a currency, a last minus, grouping or an accountant's dash is made plain. Digits with only spaces around them stay, since they may be an id.

**Test.** `MisleadingTextTest.smallAmountsAreMadeAsPlainAsLargeOnes`, and `SameRowsTest.everyAmountIsMadePlainAndNothingElse`.

**Cost.** Under `--decimal-mark`, a code such as `123 456` is now rewritten too.
