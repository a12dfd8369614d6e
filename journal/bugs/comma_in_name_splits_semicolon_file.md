# A semicolon file was split at its commas

**Found by** a model, as tester of tables. Under `Claim;Gross, EUR;Net, EUR`, the first value read `71;1250`.

**Cause.** A comma won any tie in the header, and each row had as many decimal commas.

**Fix.** Every delimiter that fits the first rows is a candidate. Commas that are plainly text drop out, and two that remain are refused. See [the rules](../evidence-both-ways.md).

**Test.** `HeadersAndTotalsIT` and `PlantedRowsTest`.

**Cost.** A file whose header and rows hold a second delimiter equally often needs `--delimiter`.
