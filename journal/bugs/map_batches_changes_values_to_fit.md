# `map_batches` changed values to fit its schema

**Found by** a model, as tester of the clients.

**How it showed.** Noon became a `DATE`, 1.5 the `HUGEINT` 2, 1e300 an infinite `FLOAT`, 2 true, and a misspelt field of a struct NULL.

**Cause.** Arrow's safe cast allows these.

**Fix.** They are refused, at any depth, naming the column.

**Test.** `test_so_are_values_that_arrow_would_change_to_fit`.

**Cost.** A second cast of each column whose type differs. A double is still rounded to a `FLOAT`, or to a decimal that has places.
