# A telephone number became an amount

**Found by** a model, as a tester of the fixes to reading CSV.

**How it showed.** Under `--decimal-mark`, `(030)` became -30, and `+44 207 946 095` lost its plus and spaces.

**Cause.** The fix for amounts like `(300)` and `1 250` rewrote whatever could be read as a number. 984e075f rewrote only values with a comma or a point.

**Fix.** Digits in brackets that start with 0, and a plus with four or more spaced groups, stay as written. `2024-` has [its own rule](open_range_becomes_negative.md).

**Test.** `SameRowsTest.aTelephoneNumberIsNoAmount`.

**Cost.** An amount of a billion or more that has a plus, spaces and no decimals reaches a script as written.
