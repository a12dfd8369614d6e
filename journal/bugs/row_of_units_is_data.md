# A row of units was read as data

**Found by** a model, on reading the manual's stated limits.

**How it showed.** Under the header `claim,paid`, the row `,EUR` reached the mapper, and was counted as a claim.

**Cause.** Only a job that named no column had the second row looked at, and only if it had no empty value.

**Fix.** A first row that has nothing but words, each above a column of figures, is refused until `--skip-prefix` or `--allow lookalikes` settles it.

**Test.** `SameRowsTest.theOptionThatARefusalNamesSettlesIt`.

**Cost.** A first record that has only a word such as `pending` for an amount needs the option. Units that also fill a column of text are not noticed.

**On the way.** My first rule took any first row with no figure. A tester had it refuse `#N/A` and a postcode within minutes.
