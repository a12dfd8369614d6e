# The first rows chose which columns were dates

**Found by** a model, as tester of input files.

**How it showed.** Under `ddMMyy`, an amount of 120500 became 2000-05-12 if its column began with zeros. One 999999 near the top left all of a column's dates as typed.

**Cause.** 63 rows decided, and no later row could object.

**Fix.** A later value that contradicts them is refused, and so is a possible date in a column that they showed nothing of, unless its name says date. `--date-columns` settles both. Formats that were accepted and never rewritten, such as `yyyyMMddHHmmss`, now are, and keep their time.

**Test.** `MisleadingTextTest.anAmountIsNoDateWhereverItsRowStands`, `SameRowsTest.theOrderOfRowsCanOnlyChangeWhetherTheyAreRefused` and `everyDateFormatThatIsAcceptedIsRewritten`.

**Cost.** Those refusals.

**On the way.** I first took every column that starts empty for dates. That would have refused ordinary files with a sparse amount.
