# One short line had a whole output split at the comma

Found by a model, as tester of input. A job wrote 200 lines like `Ames, Ann<TAB>5` and one with no tab. Every row was read at the comma, and `--delimiter tab --short-rows` was refused.

**Cause.** One misfit dropped tabs, which left the comma as the only way.

**Fix.** `Misfits` also notes rows that have tabs enough to be split by them. If a comma, semicolon or bar fits all lines, but two rows have such tabs, readers refuse until `--delimiter` is given, and they take the tab. One row is enough if a comma has a space after it. The count is added up over parts.

**Test.** `NamedOutputTest.aShortLineAmongTabsIsRefusedUntilTheDelimiterIsGiven`, which failed before.

**Cost.** CSV with unquoted tabs in two rows may need `--delimiter ,`. The first try refused at one such row, and the property test showed that it refused too much. So the two lines `a,b<TAB>5` and `c,d` are still read as CSV.
