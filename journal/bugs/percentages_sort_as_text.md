# Percentages and months sorted by the alphabet

**Found by** a model, as tester of tables. A column wholly of `9.5%`, `EUR 900.00`, `-000500.00`, `Jan-24` or `2024.9.5` was text with no doubt, so its `max` was wrong.

**Cause.** Only a value that some option makes a number or a date raised a doubt.

**Fix.** `UntypedSpellings` knows those, and they put a column in the mildest doubt: it may be grouped and joined, but not sorted. They are counted as texts, so names and notes stay free, and a put still skips a shape that it has seen. Reading them as numbers was rejected: `9.5%` may be 9.5 or 0.095, and `Jan-24` a month or a day.

**Test.** Ten rows of `TypesTest.aColumnIsJudgedFromAllItsValues`, and `TypeLawsTest.aValueHidesNoOtherOfItsShape`.

**Cost and limits.** Sorting or storing such a column needs `--types` or an expression. Other units, as in `12 kg`, and months in other languages are plain text. So are percentages beside over 32 kinds of remark.
