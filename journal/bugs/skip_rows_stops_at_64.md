# `--skip-rows` stopped at 64

**Found by** a model, as tester of input files.

**How it showed.** With `--columns` and `--skip-rows 100`, a job read from row 65.

**Cause.** Rows were counted only within the head that each chunk repeats.

**Fix.** If the head ends before the skipped rows do, any later row is refused.

**Test.** `MisleadingTextTest.moreThan64RowsCanBeSkipped`.

**Cost.** More than 64 rows still can't be skipped.

**On the way.** A later chunk knows its line's number but not its row's, so it can't go on skipping.
