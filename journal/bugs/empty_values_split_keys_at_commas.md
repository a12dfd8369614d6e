# Keys with commas were split if every value was empty

**Found by** a model, as tester of scripts.

**How it showed.** A mapper wrote only `Smith,J<TAB>` and `Jones,K<TAB>`. Under `--output-columns c,d`, the table had `Smith` and `J`.

**Cause.** Last tabs were taken for those that a reducer is given after a line of CSV, also if no reducer had run.

**Fix.** Such an output is refused until `--delimiter` is given.

**Test.** `NamedOutputTest.lastTabsThatNoReducerWasGivenMayComeBeforeEmptyValues`, which failed before.

**Cost.** A mapper that passes on two columns of CSV with last tabs needs `--delimiter ,`. A reducer's lines of that form are still read as CSV, which they nearly always are.
