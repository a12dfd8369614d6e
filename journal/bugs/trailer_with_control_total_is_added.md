# A control total was added up

**Found by** a model, as tester of tables. `TRAILER,2024-05-31,,SUM` doubled the sum of 3,000 rows.

**Cause.** A row with two texts of its own was a record, however unlikely its sum.

**Fix.** A sum beyond doubt overrules the label: of five terms at either end, or of a hundred anywhere. See [the rules](../evidence-both-ways.md).

**Test.** `HeadersAndTotalsIT` and `PlantedRowsTest`.

**Cost.** A file of five or more payments and their full recovery needs `--allow totals`.
