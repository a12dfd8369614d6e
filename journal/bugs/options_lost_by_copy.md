# A copy without its options read 12.500 as 12.5

**Found by** a model, as tester of tables.

**How it showed.** A fetched file was copied with `cp` and put again, and its sum changed.

**Cause.** `1.250` was doubted only in files with semicolons.

**Fix.** A column is in doubt if it has whole numbers and numbers like `1.250`, and no value shows that its point starts decimals. That is decided for the whole table. See [the design](../column-facts.md).

**Test.** `OptionsAppliedIT`, `TypesTest`

**Cost and limits.** A column of nothing but `1.250` and `1.035` is still read with decimals, as factors must be.
