# Dates stored by column took the hour for the day

**Found by** a model, as tester of input files.

**How it showed.** Under `yyyyMMdd HH.mm`, 7,446 of 40,000 dates were wrong.

**Cause.** `StoredDates` took the one part that equalled the day of the month for the day.

**Fix.** It does so only where the date has three parts, and the pattern has nothing but a day, a month and a year before a time with colons.

**Test.** `MisleadingTextTest.datesStoredByColumnKeepTheirDay`.

**Cost.** In other patterns each distinct value is parsed once. Not timed.

**On the way.** Checking that the other two parts equal the month and the year isn't enough: the week date 2024-W01-2 passes that.
