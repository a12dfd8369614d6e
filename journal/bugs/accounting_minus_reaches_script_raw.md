# A padded minus reached a script as it was written

**Found by** a model, as tester of clients and connectors.

**How it showed.** Under `--decimal-mark`, `-   1,800.00 ` was passed on while the column's other amounts were rewritten. awk took it for 0.

**Cause.** The pattern of numbers allowed spaces after a currency, but not after a minus.

**Fix.** It allows them after a minus or a bracket, for `Row` too. Not before a leading zero: a model, as tester, showed that the first fix made -7 of the code `- 007`.

**Test.** `SameRowsTest.anAccountingFormatMayPadAfterItsMinus`.

**Cost.** A note such as `- 5` is rewritten as `-5`, unless `--number-columns` leaves its column out.
