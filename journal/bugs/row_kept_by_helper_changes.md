# A row that a helper class kept changed under it

**Found by** a model, as fixer, by reading; a test then showed it.

**How it showed.** A `CsvJob` kept its largest row so far in a field of another class. That row was always the current one, so the job committed the wrong largest.

**Cause.** A kept row was refused only if one of the job's own fields had `Row` in its type.

**Fix.** Every `CsvJob` gets a new object for each row, which refuses to be read once `map` has returned. The look at fields is gone, and so is the proxy.

**Test.** `MistakesTest.aRowThatAHelperKeepsFailsToo`, which failed before.

**Cost.** A small object for each row, unless the compiler removes it; not timed. A `BatchJob`, such as the risk job, is untouched: `Batch.row` still gives one moving row, as its Javadoc says.
