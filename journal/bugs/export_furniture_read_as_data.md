# What an export adds to its rows was read as data

**Found by** a model, as tester of input files.

**How it showed.** A script got `(200 rows)` under one column, a second header's dashes, a header after a Ctrl-Z, and Ctrl-Z or NULs in the last value.

**Cause.** Each rule knew one form.

**Fix.** All five are left out, and so is a second `sep=` line. Dashes in a file whose header has none are refused. See [doubtful rows](../doubtful-rows.md).

**Test.** `MisleadingTextTest.whatAnExportAddsToItsRowsIsLeftOut`, and `SameRowsTest.anOddRowIsJudgedAlikeWhereverItIs`.

**Cost.** That refusal, which `--allow lookalikes` lifts.
