# One space moved a CSV output into its first column

**Found by** a model, as tester of the fixes to reading CSV.

**How it showed.** Behind a `cat` reducer, one row `Q1, 999` among 1,000 had every row of a two-column output read as one value and an empty one.

**Cause.** Where tabs fit only by those at the lines' ends, a comma with a space after it chose the tab.

**Fix.** That is refused until `--delimiter` is given, in older outputs and files with `--columns` too.

**Test.** `NamedOutputTest.oneSpaceAfterACommaDoesNotHandCsvToItsLastTabs`.

**Cost.** An output of names such as `Ames, Ann`, whose second column is always empty, needs `--delimiter tab`.
