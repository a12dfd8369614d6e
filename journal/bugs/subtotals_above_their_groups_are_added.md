# Subtotals above their groups were added up

**Found by** a model, as tester of tables. `East,Total,SUM` above each region doubled the sum.

**Cause.** A row was compared only with those before it, or with the whole table.

**Fix.** `LeadingTotals` compares each labelled row with the rows up to the next.

**Test.** `HeadersAndTotalsIT` and `PlantedRowsTest`.

**Cost.** About a millisecond for each file that is put. See [the rules](../evidence-both-ways.md).
