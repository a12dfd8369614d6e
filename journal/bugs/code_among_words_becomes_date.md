# A code of digits became a date

**Found by** a model, as a tester of the fixes to reading CSV.

**How it showed.** Under `--date-format ddMMyy`, 120501 among references like AB0001 became 2001-05-12. 984e075f left it alone.

**Cause.** Values with letters were dropped before the count, so one date of one was a majority.

**Fix.** A code counts against its column, and is refused if it turns up later in a column of dates. Digits that words outnumber are refused, unless the column is named as a date.

**Test.** `SameRowsTest.digitsAmongCodesAreNoDate`.

**Cost.** A column of dates with a note such as "see 12", or mostly of words, needs `--date-columns`.
