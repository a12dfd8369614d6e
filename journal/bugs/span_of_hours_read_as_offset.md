# Opening hours were read as an offset

**Found by** a model, as tester of tables. `2024-05-07 09:00-17:00` became 02:00 on the next day.

**Cause.** Offsets of up to 18 hours were taken either way.

**Fix.** No place is over 12 hours behind, so such a value is text.

**Test.** `TypesTest.aColumnIsJudgedFromAllItsValues`.

**Limit.** A column in which every span ends before 13:00 is still read as instants. `09:00-11:00` is a time in Samoa by ISO 8601, and refusing it would refuse every hourly series from New York.
