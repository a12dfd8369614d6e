# An early open end hid a column of dates

**Found by** a model, as tester of tables. With `2999/12/31` above the first real date, the column was text with no doubt, and `>` went by the alphabet.

**Cause.** `TextShapes` skips values whose shape is text whatever its digits, and tried a shape with ones. `1111/11/11` is taken for an account, so every later date was skipped.

**Fix.** A shape is skipped only if it is text with a likely year too. The last day of any year is a date, since that is how open ends are written. Taking every far year for a date beside likely ones was rejected: the accounts `2000/10/2` and `4000/10/2` would become dates.

The seeded test then found a twin: Java reads `001` as a day, so `001/02/2024` was a doubtful date, unless `123/02/2024` had come first. A day or a month now has two digits at most (`DatePattern`).

**Test.** `TypeLawsTest.aValueHidesNoOtherOfItsShape`, and two rows of `TypesTest`.

**Cost.** Each code of that shape is judged at a put; this wasn't timed. `0001/01/01` beside real dates is in doubt until `--null` or `--date-format` settles it.
