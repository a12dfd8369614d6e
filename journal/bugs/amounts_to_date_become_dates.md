# Amounts to date became dates

**Found by** a model, as tester of the fixes to reading CSV.

**How it showed.** Under `--date-format ddMMyy`, 120500 in a column named `paid_to_date` reached a script as 2000-05-12.

**Cause.** Which columns held dates was guessed from their names and first rows. Three earlier fixes had each added a rule to that guess.

**Fix.** The guess is gone. A value of digits alone that fits the format is refused until `--date-columns` names the columns. That also covers a format such as `ddMMyy HH:mm`, whose time may be missing, and which had been applied to every column.

**Test.** `SameRowsTest.anAmountToDateIsNoDate`.

**Cost.** A script or `get --table` that reads dates of digits alone always needs `--date-columns`. Java jobs are not affected.

**On the way.** Asking for both signs, the name and the first rows, still turns a short column of ids such as 101001 into dates.
