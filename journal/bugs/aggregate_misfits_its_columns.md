# `aggregate` committed what `get --table` refused

**Found by** a model, as tester.

**How it showed.** A key of `north,2024`, a tab and a sum were named as three columns.

**Cause.** Lines that no delimiter fits may be a script's short rows, so they commit.

**Fix.** `aggregate` writes no short rows, so its task fails, and names the setting for the separator.

**Test.** `TablesIT.aggregateCommitsOnlyWhatFitsItsColumns`

**Cost.** None. A script's own such lines still commit, and are refused when they are read.
