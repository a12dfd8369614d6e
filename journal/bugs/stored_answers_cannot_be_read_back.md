# Two kinds of stored answer failed their queries

**Found by** a model, as tester of `deskfarm sql`.

**How it showed.** A stored date of 1999 beside a stored timestamp, and a `HUGEINT` of 39 digits.

**Cause.** `QuerySpellings` wanted an hour wherever the table had timestamps, and left long numbers to a reader of 38 digits.

**Fix.** It reads a date as midnight, and such a number itself.

**Test.** `QueryEdgesIT.storedDatesOfAnyYearJoinStoredTimes` and `theLongestWholeNumbersCanBeReadBack`.

**Cost.** None. Only queries were mended and tried: outside them the column is still a `DECIMAL(38,0)`.
