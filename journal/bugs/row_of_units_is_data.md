# A row of units was read as data

**Found by** a model, on reading the manual's stated limits.

**How it showed.** Under the header `claim,paid`, the row `,EUR` reached the mapper, and was counted as a claim.

**Cause.** Only a job that named no column had the second row looked at, and only if it had no empty value.

**Fix.** A first row with no figure, and a word above a column of figures, is refused until `--skip-prefix` or `--allow lookalikes` settles it.

**Test.** `SameRowsTest.theOptionThatARefusalNamesSettlesIt`.

**Cost.** A file whose first record has no figure at all, and a word such as `pending` for an amount, needs the option.
