# The median of a list was cut to its file's decimals

**Found by** a model, as reviewer.

**How it showed.** `list_median` of 0.6 and 0.7 from a CSV file was 0.6.

**Cause.** `GuessedDecimals` knew three aggregates by name. A macro and `list_aggregate` reach them under other names, and `fill` interpolates too.

**Fix.** `DecimalLosses` finds all of them in the plan, where macros and computed names have been worked out.

**Test.** `TableEdgesIT.theMedianOfAListLiesBetweenItsMiddleValues`, and `GuessedDecimalsTest`.

**Cost.** Those answers are now doubles.

**What failed, or was passed over.** My first version misread a constant in the tree, and made a double of `list_aggr(l, 'max')`. The test of what must stay exact showed it.
