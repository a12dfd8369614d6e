# `get --table` refused a delimiter at the end of each line

**Found by** a model, as tester of input files.

**How it showed.** `id,paid,` beside `id,paid` was called another table.

**Cause.** The unnamed last column counted.

**Fix.** Unnamed last columns are kept only if every file has them. A value in one that is left out is refused.

**Test.** `AwkwardFilesIT.aDelimiterAtTheEndOfEachLineMakesNoOtherTable`.

**Cost.** Each file is opened twice.

**On the way.** Always dropping such a column would refuse Excel's files, which have it just because some cell there holds a note.
