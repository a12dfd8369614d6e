# Anything after a time of day was dropped

**Found by** a model, as tester of the reports of known faults.

**How it showed.** `getDate` took `2024-01-01 99:99`, and the range `2024-01-01 00:00 - 2024-03-01 00:00`, for 1 January.

**Cause.** From the first colon on, any letters, digits and punctuation passed for a time and its zone.

**Fix.** `TimesOfDay` takes a time that a clock can show, a fraction, words such as PM or UTC, and one offset. Anything else makes the value no date. A stored table's times are checked a column at a time, since its dates are looked up by their parts.

**Test.** `ValuesTest.onlyATimeAndItsZoneAreDropped` and `SameRowsTest.anImpossibleTimeIsRefusedInATableToo`.

**Cost.** A table's hours, minutes and seconds are decoded when its dates are asked for. Columns of plain dates, as the risk job has, are not affected.

**On the way.** A valid time and zone still don't move the date. `2024-01-01T00:30+01:00` is a loss of 1 January to whoever wrote it, and no other zone is known to convert it to.
