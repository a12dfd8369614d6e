# Rows of padding were data in stored tables

**Found by** a model, as tester of input files.

**How it showed.** A file had 40,000 rows in small chunks, and 40,015 in large ones.

**Cause.** The writer of tables didn't count NUL and Ctrl-Z as blank, and readers trusted it.

**Fix.** Readers look at a table's first values themselves, so tables that are already stored are read rightly too.

**Test.** `MisleadingTextTest.aRowOfPaddingIsLeftOutOfATableToo`, and `SameRowsTest.anOddRowIsJudgedAlikeWhereverItIs`.

**Cost.** A table's first column is always fetched, and is decoded if it holds words or blanks.
