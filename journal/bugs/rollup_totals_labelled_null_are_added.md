# A ROLLUP's totals were added up

**Found by** a model, as tester of tables. With the labels `NULL`, `NA` or `\N`, a sum was trebled.

**Cause.** Those words counted as a record's own text.

**Fix.** They count as an empty label does, by the list that the check of headers already had.

**Test.** `HeadersAndTotalsIT` and `PlantedRowsTest`.

**Cost.** None was seen.
