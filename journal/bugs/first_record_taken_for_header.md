# A first record was taken for a header

**Found by** a model, as tester of tables. A piece of a split export began with the postcode `unknown`, and lost that row.

**Cause.** One word above figures proved a header, whatever the other values were.

**Fix.** Values like those beneath count against it, unless they are a series of periods. See [the rules](../evidence-both-ways.md).

**Test.** `HeadersAndTotalsIT` and `PlantedRowsTest`.

**Cost.** A header with as many irregular figures as names needs `--has-header`.
